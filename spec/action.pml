/* A run's one attempt at a release (internal/host/calls/call.go), time, and the outside system. */

mtype attempt[RUNS + 1];
byte attemptAt[RUNS + 1], attemptEpoch[RUNS + 1];
bit dead[RUNS + 1];

/* One tick of time is one usual lease long. These are set when the host asks, and count the ticks that are left. */
byte lease[RUNS + 1], quiet[RUNS + 1];
bit asked[RUNS + 1];
#ifndef LONGEST_LEASE
#define LONGEST_LEASE 1
#endif
#define tick(left) left = left - (left > 0)

bit onTheWire, carriedOut, keyClosed;

/* Kept only for the properties. */
byte sends;

#define hasEnded(r) (attempt[r] == DONE || attempt[r] == FAILED || attempt[r] == UNKNOWN || attempt[r] == UNSTARTED)
#define changeFor(outcome) (outcome == DONE -> FULFIL : (outcome == FAILED -> CANCEL : (outcome == UNKNOWN -> DOUBT : HAND_BACK)))

inline arm(r, e) {
	attempt[r] = READY; attemptAt[r] = e.position; attemptEpoch[r] = e.epoch
}

inline withdraw(r) {
	if
	:: attempt[r] == READY -> attempt[r] = UNSTARTED
	:: else
	fi
}

inline forget(r) {
	attempt[r] = 0; attemptAt[r] = 0; attemptEpoch[r] = 0; lease[r] = 0
}

hidden byte each;

active proctype World() {
end:	do
	:: d_step {
		tick(barrier);
		for (each : 1 .. RUNS) { tick(lease[each]); tick(quiet[each]); tick(granted[each]); asked[each] = 0 };
		skip
	}
	:: d_step { onTheWire && !keyClosed -> onTheWire = 0; carriedOut = 1 }
	:: d_step { onTheWire -> onTheWire = 0 }
	od
}

/* The steps of an attempt. A run may freeze between any two. */
#define ATTEMPT(r) \
	:: d_step { !dead[r] && attempt[r] == READY && (lease[r] || BUG_NO_LEASE) && !quiet[r] -> \
		assert(attemptAt[r] <= position && (releasedAt == attemptAt[r] || BUG_RESEND_ORPHAN));	/* only after a saved release */ \
		assert(!overtaken);	/* no successor has started while this run might */ \
		attempt[r] = STARTING; lease[r] = 0 } \
	:: d_step { !dead[r] && attempt[r] == READY && !lease[r] && held && holder == r -> lease[r] = 1; grant(r, !BUG_CONFIRM_UNLOGGED) }	/* Confirm */ \
	:: d_step { !dead[r] && attempt[r] == READY && !lease[r] && held && holder == r && LONGEST_LEASE > 1 -> \
		lease[r] = LONGEST_LEASE; grant(r, (BUG_LONG_LEASE_UNLOGGED -> 1 : LONGEST_LEASE)) }	/* Confirm, for longer */ \
	:: d_step { !dead[r] && attempt[r] == STARTING -> attempt[r] = UNSTARTED }	/* connection refused */ \
	:: d_step { !dead[r] && attempt[r] == STARTING -> \
		sends++; \
		assert(sends == 1);	/* at most once */ \
		attempt[r] = SENT; onTheWire = 1 } \
	:: d_step { !dead[r] && attempt[r] == SENT && !onTheWire -> attempt[r] = (carriedOut -> DONE : FAILED) } \
	:: d_step { !dead[r] && attempt[r] == SENT -> attempt[r] = (BUG_TIMEOUT_CANCELS -> FAILED : UNKNOWN) }

/* The holder starts the action of some other commitment. */
#define START_ANOTHER(r, knowsItHolds) \
	:: d_step { !dead[r] && knowsItHolds && held && holder == r && !quiet[r] && releasedTo && releasedAt < beganAt -> overtaken = 1 }

#define truthful ((state != FULFILLED || carriedOut) && (state != CANCELLED || !carriedOut) && (state != WAITING || !sends))
/* An open release is with a live run, or the inbox says what became of it. */
#define watched (state != RELEASED || (orphaned -> notice : report || !ended[releasedTo]))
