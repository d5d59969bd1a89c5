// Package actor is one subject in memory, as a state machine. It takes typed events, and adds to a batch of effects.
// It has no lock, timer or goroutine, and does no I/O. Package host gives it its turns, and carries its effects out.
//
//	Mail ─▶ Subject.Turn ─▶ Effects
//	  ▲                        │
//	  └── results, loads, ◀────┘
//	      calls' ends, alarms
//
// A turn never waits: what it starts comes back as an event. It does run the kind's code, which may take for ever, so
// it first has its Worker flush the effects so far. Beyond that it only consults its Shard: the time, and whether there is room.
//
// # States
//
// A turn takes the sorts of input in rotation (order.go). Whatever keeps a subject from deciding is a state, in which its requests stay in line.
//
//	Asleep     It has no view. A load runs outside its turn, and comes back as an event (load.go).
//	Behind     Its inbox may hold something that came before the request, and is read first (backlog.go).
//	Full       It has as many steps in flight as it may, until some are acknowledged.
//	Set back   The shard rejected a step, and so every later one. It drops its view, loads, and decides those requests again.
//	Fenced     Another run has the subject. Once its steps have their results, its requests are refused as moving.
//	Leaving    It writes the epoch's last step, and refuses its requests as moving (handover.go).
//
// # Records
//
// A request is one record, with its step while that is in flight. So is each attempt that a step releases, with its call and the step of its outcome.
// A record is on one list at a time, that of its stage (list.go). invariants.go says what holds between turns.
package actor
