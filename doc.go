// Package tessel defines kinds of subject, and calls them.
//
// A subject is named site/kind/name, and its journal is its identity. A kind
// gives all its subjects the same behaviour, made of three things:
//
//   - An [Event] is a fact. Only events change state.
//   - A [Command] looks at the state and decides: it records events, owes
//     actions, tells other subjects and sets timers, or it refuses.
//   - An [Action] is something done in the outside world. It is saved as a
//     commitment first, started at most once, and then settled.
//
// Handlers do no I/O, and all that one of them decides is saved whole or not at
// all. I/O belongs in a [Performer], which [Kind.Bind] attaches to an action.
//
// Kinds are defined while the program starts, usually in package variables. A
// mistake in a definition panics there. Package tesseltest tests a kind without
// a cluster, and packages server and worker run it.
//
// Values are stored as JSON, unless a pointer to their type has both
// MarshalBinary and UnmarshalBinary.
package tessel
