/* One run of a server or worker (internal/host). It may freeze between any two steps. */

byte holds[RUNS + 1];		/* the epoch that it thinks it holds */
Entry flight[RUNS + 1];		/* the step whose verdict it awaits */
Entry late;			/* a copy of a rejected step, still in the network */

#define idle(r) (!dead[r] && flight[r].writer == 0)
#define room (position < POSITIONS && !settled)
#define current(r) (state == RELEASED && releasedAt == attemptAt[r])
/* findOrphans: a release of this epoch, with no attempt, comes from a late copy. */
#define ownOrphan(r) (state == RELEASED && releasedTo == r && !current(r) && \
	(releasedAt >= beganAt || BUG_HAND_BACK_OLD_EPOCH))
/* Reading an image and deciding on it are one step here: the entry still arrives at any later time. */
#define mayDecide(r) (idle(r) && room && !ended[r] && (held -> holder == r && holds[r] == epoch : holds[r] == 0 && !tractorPinned) && (position || r == FIRST))

#define decide(r, what, why, leaving) \
	flight[r].change = what; flight[r].writer = r; flight[r].basis = why; flight[r].handsOver = leaving; \
	flight[r].position = position + 1; flight[r].previous = lastRun; \
	flight[r].begins = !held; flight[r].epoch = epoch + !held; \
	asked[r] = flight[r].change == RELEASE

/* A step whose position has been taken gets the same verdict whenever it
 * arrives. So it arrives at once, which keeps the search small. */
inline flushOut(stale) {
	if
	:: stale.writer && !stale.saved && stale.position <= position -> step(stale); move(stale, blank)
	:: else
	fi
}

inline submit(e) {
	step(e);
	flushOut(late);
	for (each : 1 .. RUNS) { flushOut(flight[each]); asked[each] = asked[each] && (flight[each].writer || isTractor(each)) };
	skip
}

inline lose(r) {
	holds[r] = 0; quiet[r] = 0; withdraw(r)
}

/* accepted */
inline land(r) {
	if
	:: flight[r].begins -> holds[r] = flight[r].epoch; quiet[r] = barrier
	:: else
	fi;
	if
	:: flight[r].change == RELEASE -> arm(r, flight[r]); lease[r] = asked[r] || BUG_LEASE_FROM_ANSWER
	:: flight[r].change != RELEASE && flight[r].change && !flight[r].basis && hasEnded(r) && attemptEpoch[r] == flight[r].epoch -> forget(r)
	:: else
	fi;
	if
	:: flight[r].handsOver -> lose(r)
	:: else
	fi;
	asked[r] = 0;
	move(flight[r], blank)
}

proctype Server(byte r) {
end:	do
	ATTEMPT(r)
	START_ANOTHER(r, holds[r] == epoch)

	/* The network. A step arrives, perhaps long before its verdict does. A refusal
	 * may be for a passing reason, and a copy of the step may arrive after it. */
	:: d_step { flight[r].writer && !flight[r].saved -> submit(flight[r]) }
	:: d_step { !dead[r] && flight[r].saved -> land(r) }
	:: d_step { !dead[r] && flight[r].writer && !flight[r].saved ->
		move(late, flight[r]); asked[r] = 0; move(flight[r], blank) }
	:: d_step { late.writer == r -> submit(late); move(late, blank) }

	/* Loading: it finds that it has lost the subject, or holds it by a late copy. */
	:: d_step { idle(r) && holds[r] && !(held && holder == r && epoch == holds[r]) -> lose(r) }
	:: d_step { idle(r) && !holds[r] && held && holder == r -> holds[r] = epoch; quiet[r] = (BUG_LOAD_IGNORES_QUIET -> 0 : barrier) }

	/* Deciding. */
	:: d_step { mayDecide(r) && !held -> decide(r, 0, 0, 0) }
	:: d_step { mayDecide(r) && state == WAITING && !attempt[r] && !quiet[r] ->
		decide(r, RELEASE, 0, 0);
		if
		:: BUG_START_UNSAVED -> arm(r, flight[r]); lease[r] = 1
		:: else
		fi }
	:: d_step { mayDecide(r) && held && hasEnded(r) && attemptEpoch[r] == holds[r] && current(r) -> decide(r, changeFor(attempt[r]), 0, 0) }
	:: d_step { mayDecide(r) && held && ownOrphan(r) && (!attempt[r] || attemptEpoch[r] != holds[r]) -> decide(r, HAND_BACK, 0, 0) }
	:: d_step { mayDecide(r) && notice -> decide(r, (state == RELEASED -> (BUG_RESEND_ORPHAN -> HAND_BACK : DOUBT) : 0), NOTICE, 0) }
	:: d_step { mayDecide(r) && report && !settled ->
		decide(r, (report == UNKNOWN && state == IN_DOUBT -> 0 : changeFor(report)), REPORT, 0) }
	/* One that is overdue is checked in the quiet time too. */
	:: d_step { mayDecide(r) && held && state == IN_DOUBT ->
		keyClosed = !BUG_LOOKUP_LEAVES_KEY;
		decide(r, (carriedOut -> FULFIL : CANCEL), LOOKUP, 0) }

	/* leave: a planned move hands back what has not started. */
	:: d_step { mayDecide(r) && held ->
		if
		:: !BUG_LEAVE_KEEPS_RELEASE -> withdraw(r)
		:: else
		fi;
		decide(r, (current(r) && attempt[r] == UNSTARTED && attemptEpoch[r] == holds[r] ||
			ownOrphan(r) && !BUG_LEAVE_FORGETS_ORPHAN -> HAND_BACK : 0), 0, 1) }

	/* An outcome that no step can record goes by a report, which may be repeated. */
	:: d_step { idle(r) && hasEnded(r) && (attemptEpoch[r] != holds[r] || !current(r)) -> post(attemptAt[r], attempt[r]) }
	:: d_step { idle(r) && hasEnded(r) && (attemptEpoch[r] != holds[r] || !current(r)) -> post(attemptAt[r], attempt[r]); forget(r) }

	od
}

/* A live run that has an open release knows of it, or will when it next loads. */
#define remembered(r) (state != RELEASED || releasedTo != r || orphaned || report || ended[r] || \
	attemptAt[r] == releasedAt || flight[r].saved || held && holder == r && releasedAt >= beganAt)
