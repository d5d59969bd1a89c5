// Package host runs incarnations: it loads subjects, lets them decide, has their steps saved and carries
// out their commitments. Servers, workers and tractors differ only in the Cluster that they give it.
//
// The shard checks every step, so nothing that a host reads needs to be fresh.
// A host believes that something is saved only when a Result says so.
//
// # The path of a step
//
// Each shard has a table, which owns that shard's subjects on this host. Work reaches it and leaves it in batches:
//
//			Offer ─▶ arrivals ─▶ each subject's mail ─▶ its turn ─▶ proposal ─▶ Cluster.Propose
//			                                                                           │
//			Receiver ◀─ replies ◀─ each subject's flights ◀─ proposal.land ◀─ results ◀┘
//
//		 1. Offer leaves a batch of requests with the table, and returns (arrival.go).
//		 2. The table's crew, usually one goroutine, runs the loop in runBatches (crew.go). It gives each request to its subject,
//		    and each subject with something to do a turn.
//		 3. In a turn the subject decides its requests in order (request.go). Each step is a flight until it has a result (flight.go).
//		    The next is decided on the unsaved state, so a subject never waits for the disk.
//		 4. Steps gather in a proposal, which leaves when no more are about to be decided, or it is full (propose.go).
//	    It also leaves before a handler of a kind that has been slow (slowness.go).
//		 5. The goroutine that brings a proposal's results gives each of its subjects a short turn, in which the flights land.
//		    Their receipts leave together (kit.go).
//
// # The path of a commitment
//
// A request is one record, with its step's flight. So is each attempt that the step releases, with its call and the flight of its outcome.
// A record is on one list at a time, that of its stage (list.go). Every subject goes the same way, whatever else it has to do.
//
//	Decide  MayRelease takes a slot, and makes the attempt (release.go).
//	Land    All of a proposal's leases count from one reading of the clock (lease.go). Its attempts go to the executor together.
//	Call    The executor's goroutine checks the lease by a fresh reading, calls, and mails the attempt back (attempt.go).
//	Settle  The subject's next turn records the outcome, in the table's open proposal.
//	Land    The callers that await that proposal's settlements get their receipts together (settled.go).
//
// # A subject's states
//
// A turn never waits, and takes the sorts of input in rotation (order.go). Whatever keeps a subject from deciding is a state, in which its requests stay in line.
//
//	Asleep     It has no view. A load runs outside its turn, and comes back as mail (load.go).
//	Behind     Its inbox may hold something that came before the request, and is read first (backlog.go).
//	Full       It has as many flights as it may, until some land.
//	Set back   The shard rejected a flight, and so every later one. It drops its view, loads, and decides those requests again.
//	Fenced     Another run has the subject. Once its flights have landed, its requests are refused as moving.
//	Leaving    It writes the epoch's last step, and refuses its requests as moving (handover.go).
//	Slow       Its handler is still running. After helpAfter the crew's watch sends what was decided, admits what has
//	           arrived, and starts another goroutine for the other subjects, unless one is free. After giveUpAfter the call is given up (hung.go).
//	Elsewhere  This host does not hold it, or not in memory. Offer replies with nil, and package dispatch finds its holder.
//
// # Who repeats what
//
// The host never sends a command twice. The Cluster repeats a proposal until the shard answers, in order, and the shard
// accepts a repeat of a step as the same step. A request whose step was sent may so be saved at any later time.
// Only the journal can then refuse it; any other ending is reported as unknown.
//
// # Locks
//
// A table's lock guards its arrivals, its crew, its unsent proposals, and its subjects' mail. All else of a subject belongs
// to whoever has its turn. No handler, receiver or call of the Cluster runs under the lock.
package host
