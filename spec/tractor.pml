/* A tractor records offline, reboots and has its disk rolled back, and a server takes its subject over. */

#define RUNS 4
#define SERVER 4
#ifndef POSITIONS
#define POSITIONS 4
#endif
#define FIRST 1
#define TRACTOR 1
#define isTractor(r) (r != 0 && r != SERVER)

#include "bugs.h"
#include "shard.pml"
#include "action.pml"
#include "server.pml"

/* The spool holds the entries after base. Those before next have been accepted. */
Entry spool[POSITIONS];
byte base, baseRun, baseEpoch, length, next;
bit recording;		/* false once it has handed over or been rejected */
byte boot = 1;		/* the present run */

#define last spool[length - 1]
#define mayRecord (recording && base + length < POSITIONS)

#define record(what, begin, leaving) \
	spool[length].writer = boot; spool[length].change = what; \
	spool[length].begins = begin; spool[length].handsOver = leaving; \
	spool[length].position = base + length + 1; \
	spool[length].previous = (length -> last.writer : baseRun); \
	spool[length].epoch = (length -> last.epoch : baseEpoch) + begin; \
	length++

inline truncate(to) {
	do
	:: length > to -> length--; move(spool[length], blank)
	:: else -> break
	od;
	next = (next > to -> to : next)
}

/* Every start is a new run, which begins an epoch in its own chain if that shows it as the holder. */
inline restart() {
	if
	:: BUG_RUN_SURVIVES_REBOOT && length && last.change == RELEASE && last.saved && last.writer == boot -> arm(boot, last)
	:: else ->
		dead[boot] = 1; forget(boot); quiet[boot] = 0; asked[boot] = 0; boot++;
		recording = length && !last.handsOver;
		if
		:: mayRecord -> record(0, 1, 0)
		:: else -> recording = 0
		fi
	fi
}

hidden byte about;

proctype Tractor() {
end:	do
	ATTEMPT(boot)
	START_ANOTHER(boot, next && spool[next - 1].writer == boot)

	/* Online or not. A release starts nothing until it is accepted. */
	:: d_step { mayRecord && !attempt[boot] && state == WAITING && next == length -> record(RELEASE, 0, 0); asked[boot] = 1 }
	:: d_step { mayRecord && hasEnded(boot) && attemptEpoch[boot] == last.epoch -> record(changeFor(attempt[boot]), 0, 0); forget(boot) }
	:: d_step { mayRecord && last.change != RELEASE && !attempt[boot] -> record(0, 0, 1); recording = 0 }
	:: d_step { mayRecord && attempt[boot] == READY -> withdraw(boot) }
	:: d_step { boot < SERVER - 1 -> restart() }
	:: d_step { boot < SERVER - 1 && length > 0 -> about = length - 1; truncate(about); restart() }
	:: d_step { boot < SERVER - 1 && length > 1 -> about = length - 2; truncate(about); restart() }

	/* Upload. An entry arrives, perhaps long before its verdict does. */
	:: d_step { next < length && !spool[next].saved -> submit(spool[next]) }
	:: d_step { next < length && spool[next].saved ->
		if
		:: spool[next].writer == boot && spool[next].begins -> quiet[boot] = barrier
		:: spool[next].writer == boot && spool[next].change == RELEASE -> arm(boot, spool[next]); lease[boot] = asked[boot]; asked[boot] = 0
		:: else
		fi;
		next++ }

	/* Rejection. An outcome in the rejected tail is the report of the run that wrote it. */
	:: d_step { next < length && !spool[next].saved && !(spool[next].begins -> mayBegin(spool[next]) : mayGoOn(spool[next])) ||
		next < length && !spool[next].saved && !extends(spool[next]) ->
		about = base + next;	/* an outcome directly follows its release */
		if
		:: spool[next].change == FULFIL -> post(about, DONE)
		:: spool[next].change == CANCEL -> post(about, FAILED)
		:: spool[next].change == DOUBT -> post(about, UNKNOWN)
		:: spool[next].change == HAND_BACK -> post(about, UNSTARTED)
		:: spool[next].begins && BUG_SILENCE_IS_EVIDENCE -> post(about, UNSTARTED)
		:: else
		fi;
		truncate(0); recording = 0; withdraw(boot) }
	:: d_step { !recording && hasEnded(boot) -> post(attemptAt[boot], attempt[boot]); forget(boot) }

	/* With no chain of its own it starts from the shard's head, and the shard decides whether it may. */
	:: d_step { !recording && next == length && !attempt[boot] && room && holder != boot ->
		truncate(0); base = position; baseRun = lastRun; baseEpoch = epoch;
		record(0, 1, 0); recording = 1 }
	od
}

init {
	atomic { tractorPinned = 1; run Tractor(); run Server(SERVER) }
end:	do
	:: d_step { held && isTractor(holder) -> each = holder; fence(each, false) }
	:: d_step { held && isTractor(holder) -> takeover() }
	:: assert(truthful)
	:: assert(watched)
	od
}
