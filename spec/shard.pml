/* One subject in its shard, with one commitment (internal/shard). */

mtype = {
	WAITING, RELEASED, IN_DOUBT, FULFILLED, CANCELLED,	/* a commitment */
	RELEASE, HAND_BACK, DOUBT, FULFIL, CANCEL,		/* changes to it */
	NOTICE, REPORT, LOOKUP,					/* what a change rests on, if not the writer's own word */
	READY, STARTING, SENT, DONE, FAILED, UNKNOWN, UNSTARTED,/* an attempt, and how it ends */
	ACCEPTED, FENCED, REFUSED				/* verdicts */
}

/* A run never builds on two entries of its own at one position, so the
 * previous entry's run stands for the previous hash. */
typedef Entry {
	byte writer, epoch, position, previous;
	mtype change, basis;
	bit begins, handsOver;
	bit saved	/* stands for finding its hash in the journal */
}

#define move(to, from) \
	to.writer = from.writer; to.epoch = from.epoch; to.position = from.position; to.previous = from.previous; \
	to.change = from.change; to.basis = from.basis; to.begins = from.begins; to.handsOver = from.handsOver; to.saved = from.saved
hidden Entry blank;

byte epoch, holder, beganAt, position, lastRun;
bit ended[RUNS + 1];
byte barrier;		/* for so many ticks an earlier run's lease may still hold */
byte granted[RUNS + 1];	/* and for so many, the last lease that the shard granted to a run */
bit tractorOusted;
bit tractorPinned;

mtype state = WAITING;
byte releasedTo, releasedAt;
bit orphaned;

/* The inbox. */
bit notice;
mtype report;

hidden mtype verdict;

/* Kept only for the properties. */
bit epochClosed;	/* the present epoch may save nothing more */
bit overtaken;		/* an action has started under a later epoch than the release's */

#define settled (state == FULFILLED || state == CANCELLED)
#define held (holder != 0 && !ended[holder])

/* grantLease */
#define grant(r, ticks) granted[r] = (granted[r] > (ticks) -> granted[r] : (ticks))

/* orphanReleases */
inline orphan(r, stopped) {
	if
	:: releasedTo == r && !settled && !orphaned && report != UNSTARTED ->
		orphaned = 1;
		notice = !BUG_NO_NOTICE;
		barrier = (stopped || BUG_NO_BARRIER || barrier > granted[r] -> barrier : granted[r])
	:: else
	fi
}

inline loseHolder() {
	tractorOusted = tractorOusted || isTractor(holder);
	tractorPinned = 0;
	epochClosed = 1
}

inline fence(r, stopped) {
	if
	:: holder == r -> loseHolder()
	:: else
	fi;
	ended[r] = 1;
	if
	:: holder == r || !BUG_WATCH_HOLDER_ONLY -> orphan(r, stopped)
	:: else
	fi
}

inline takeover() {
	loseHolder();
	orphan(holder, false);
	holder = 0
}

/* checkWriter and checkBegin */
#define reboots(e) (isTractor(holder) && isTractor(e.writer) && holder != e.writer)
#define keptOut(e) (isTractor(e.writer) -> tractorOusted && !tractorPinned && !BUG_TRACTOR_TAKES_BACK : tractorPinned)
#define mayBegin(e) (!ended[e.writer] && e.epoch == epoch + 1 && (held -> reboots(e) : !keptOut(e)))
#define mayGoOn(e) ((held && holder == e.writer || BUG_NO_FENCE) && e.epoch == epoch)
#define extends(e) (e.position == position + 1 && e.previous == lastRun || BUG_NO_POSITION)

/* Forbids and CheckHeeded, in internal/core/commitment */
#define owns(e) (releasedTo == e.writer)
#define lost(e) (orphaned || e.begins && held && releasedTo == holder)
#define reported(e, outcome) (e.basis == REPORT && report == outcome)
#define allowed(e) ( \
	e.change == 0 && (e.basis != NOTICE || state != RELEASED) && (!reported(e, UNSTARTED) || state != RELEASED) || \
	e.change == RELEASE && state == WAITING && !e.handsOver || \
	e.change == HAND_BACK && state == RELEASED && (!lost(e) || BUG_RESEND_ORPHAN) && (owns(e) || reported(e, UNSTARTED) || BUG_RESEND_ORPHAN) || \
	e.change == HAND_BACK && state == IN_DOUBT && reported(e, UNSTARTED) || \
	e.change == DOUBT && state == RELEASED && (lost(e) || owns(e) || e.basis == REPORT) || \
	e.change == FULFIL && releasedTo && !settled && (e.basis == LOOKUP -> state == IN_DOUBT : owns(e) || reported(e, DONE)) || \
	e.change == CANCEL && releasedTo && !settled && \
		(e.basis == LOOKUP -> state == IN_DOUBT : owns(e) || reported(e, FAILED) || reported(e, UNSTARTED)))

inline commit(e) {
	assert(e.position == position + 1 && e.previous == lastRun);	/* one writer for each position */
	assert(e.epoch >= epoch + epochClosed);			/* nothing from a fenced epoch */
	assert(!settled || e.change == 0);				/* settled is final */
	assert(!isTractor(e.writer) || !tractorOusted || tractorPinned);	/* a fenced tractor waits to be given its subject */
	e.saved = 1;
	position = e.position;
	lastRun = e.writer;
	if
	:: e.basis == NOTICE -> notice = 0
	:: e.basis == REPORT -> report = 0
	:: else
	fi;
	if
	:: e.change == RELEASE -> state = RELEASED; releasedTo = e.writer; releasedAt = position; grant(e.writer, !BUG_RELEASE_LEASE_UNLOGGED)
	:: e.change == HAND_BACK -> state = WAITING; releasedTo = 0; releasedAt = 0; orphaned = 0; report = 0; overtaken = 0
	:: e.change == DOUBT -> state = IN_DOUBT
	:: e.change == FULFIL -> state = FULFILLED
	:: e.change == CANCEL -> state = CANCELLED
	:: else
	fi;
	if
	:: e.begins && held -> ended[holder] = 1; orphan(holder, true)	/* a reboot */
	:: else
	fi;
	if
	:: e.begins -> epoch = e.epoch; beganAt = position; epochClosed = 0; holder = e.writer; tractorOusted = 0
	:: else
	fi;
	if
	:: e.handsOver -> holder = 0; epochClosed = 1; tractorPinned = TRACTOR && !isTractor(e.writer)
	:: else
	fi
}

/* Machine.step */
inline step(e) {
	if
	:: e.saved -> verdict = ACCEPTED
	:: else ->
		if
		:: !(e.begins -> mayBegin(e) : mayGoOn(e)) -> verdict = FENCED
		:: else ->
			if
			:: extends(e) && allowed(e) -> commit(e); verdict = ACCEPTED
			:: else -> verdict = REFUSED
			fi
		fi
	fi
}

/* Machine.post, for a report on the release at a position. */
inline post(at, outcome) {
	if
	:: (releasedAt == at || BUG_REPORT_ON_ANY_RELEASE && releasedTo) && !settled -> report = outcome
	:: else
	fi
}
