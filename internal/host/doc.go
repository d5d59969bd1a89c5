// Package host runs subjects: it loads them, lets them decide, has their steps saved and carries
// out their commitments. Servers, workers and tractors differ only in the Cluster that they give it, which chooses a base.Policy.
//
// The shard checks every step, so nothing that a host reads needs to be fresh.
// A host believes that something is saved only when a Result says so.
//
// A subject is a state machine, in package actor. This package is the loop around it. Each shard has a runner,
// which owns that shard's subjects on this host. Work reaches it and leaves it in batches:
//
//	Offer ─▶ arrivals ─▶ mail ─▶ Subject.Turn ─▶ Effects.Steps ─▶ proposal ─▶ Cluster.Propose
//	                      ▲                                                          │
//	      calls.Start ────┘ ◀─ Effects.Calls ◀─┬─ Subject.Acknowledge ◀─ results ◀───┘
//	         Receiver ◀──────  Effects.Replies ┘
//
// # The path of a commitment
//
//  1. Offer leaves a batch of requests with the runner, and returns (arrival.go).
//  2. The runner's workers, usually one goroutine, run the loop in runBatches (workers.go). It gives each request to its subject,
//     and each subject with mail a turn (turn.go).
//  3. In its turn the subject decides its requests in order. A step that opens a commitment takes a slot for its call, and releases it.
//     The next is decided on the unsaved state, so a subject never waits for the disk.
//  4. Steps gather in a proposal, which leaves when no more are about to be decided, or it is full (propose.go).
//     It also leaves before a handler of a kind that has been slow.
//  5. The goroutine that brings a proposal's results gives each of its subjects a short turn, which runs no handler.
//     Their effects gather in one batch, so the receipts leave together, and so do the calls (results.go, effects.go).
//  6. Package calls checks each lease by a fresh reading of the clock, calls the performer, and mails the call back (resident.go).
//  7. The subject's next turn records the outcome, in a step that goes the same way.
//     The callers that await that proposal's settlements get their receipts together (settled.go).
//
// A request for a subject that this host does not hold, or not in memory, gets a nil receipt, and package dispatch finds its holder.
//
// # A busy shard
//
// While a shard has many steps in flight, and releases among them, its worker does step 5 too, and step 6 for a performer whose
// calls have been instant. So 5, 6 and 7 run in a row on one core, which has their memory in its cache.
// If such a call does not return within two helpAfter, another goroutine takes the worker's place.
//
// # Slow handlers
//
// No effect waits for a handler. After helpAfter the workers' watch sends what was decided, takes results, admits what has arrived, and starts
// another goroutine for the other subjects, unless one is free. After crashguard.GiveUpAfter the call is given up (hung.go).
//
// # Who repeats what
//
// The host never sends a command twice. The Cluster repeats a proposal until the shard answers, in order, and the shard
// accepts a repeat of a step as the same step. A request whose step was sent may so be saved at any later time.
// Only the journal can then refuse it; any other ending is reported as unknown.
//
// # Locks
//
// A runner's lock guards its arrivals, its workers, its unsent proposals, and its subjects' mail. All else of a subject belongs
// to whoever has its turn. No handler, receiver or call of the Cluster runs under the lock.
package host
