/* A tractor owes a drive, a lift that follows it within a span of time, and a timer whose handler opens a halt that starts offline.
   It loses its link, reboots with its own disk or an old one, and is taken over. The site may lose a server's steps. */
#include "bugs.h"

#define DUE 1		/* the timer's time, and the lift's earliest start */
#define LATEST 2	/* the lift starts before this */
#define NO_BOUND 3
#ifndef REBOOTS
#define REBOOTS 1
#endif

mtype = { WAITING, RELEASED, DOUBTED, FULFILLED, CANCELLED, UNSTARTED, GIVEN_UP };

typedef Subject { bit timerSet; byte firings; mtype drive, lift, halt; bit calledOff }
Subject site, board, disk;

#define copy(to, from) \
	to.timerSet = from.timerSet; to.firings = from.firings; to.drive = from.drive; \
	to.lift = from.lift; to.halt = from.halt; to.calledOff = from.calledOff
#define fire(s) s.timerSet = 0; s.firings++; assert(s.firings <= 1); assert(time >= DUE)
#define startLift lifts++; assert(lifts <= 1); assert(driven); assert(DUE <= time && time < LATEST)

/* The site's time, and the tractor's bounds on it. */
byte time, low, high, keptLow;
bit inInbox, siteFired, ashore, rejected, echo;
bit attempt, attemptSaved, driven;
byte lifts, halts, reboots;
mtype listedHalt;
bit haltFlushed;

active proctype Tractor() {
	d_step { site.timerSet = 1; site.drive = RELEASED; site.lift = WAITING; copy(board, site); copy(disk, site) }
end:	do
	/* Its clock may run slow or fast. */
	:: d_step { time < LATEST -> time++; high = (high < NO_BOUND && !BUG_NO_DRIFT -> high + 1 : high) }
	:: d_step { low < time || BUG_OWN_CLOCK && low < LATEST -> low++ }
	:: d_step { high < NO_BOUND -> high++ }
	:: d_step { low = time; high = time }
	:: d_step { keptLow = low }

	:: d_step { !rejected && board.timerSet && low >= DUE -> fire(board); board.halt = RELEASED; board.timerSet = BUG_FIRING_LEAVES_TIMER }
	:: d_step { !ashore && inInbox -> inInbox = 0;
		if
		:: board.timerSet || BUG_STALE_ITEM_FIRES -> fire(board); board.halt = RELEASED
		:: else
		fi }
	:: d_step { board.halt == RELEASED && (disk.halt == RELEASED || BUG_START_UNFLUSHED) && !rejected ->
		assert(haltFlushed); halts = 1; board.halt = FULFILLED }

	:: d_step { board.drive == RELEASED && !reboots -> board.drive = FULFILLED; driven = 1 }
	:: d_step { board.drive == RELEASED && !reboots -> board.drive = CANCELLED; board.calledOff = !BUG_ANY_END_WILL_DO }

	/* The lift is released ahead, and handed back if it is called off. */
	:: d_step { board.lift == WAITING && !board.calledOff && !rejected -> board.lift = RELEASED; attempt = 1 }
	:: d_step { attempt && (attemptSaved || BUG_AHEAD_UNSAVED) && !board.calledOff && board.drive != RELEASED && low >= DUE && high < LATEST ->
		startLift; attempt = 0; board.lift = FULFILLED }
	:: d_step { low >= LATEST -> board.calledOff = 1 }
	:: d_step { board.calledOff && (board.lift == WAITING || board.lift == RELEASED && (attempt || BUG_EXPIRY_IS_PROOF)) -> attempt = 0; board.lift = UNSTARTED }

	:: d_step { !rejected -> copy(disk, board); haltFlushed = haltFlushed || disk.halt != 0 }
	:: d_step { !ashore -> copy(site, disk); attemptSaved = attempt && site.lift == RELEASED }
	:: d_step { ashore && !rejected -> rejected = 1; attempt = 0;
		listedHalt = (disk.halt && BUG_REJECTED_NEVER_STARTED -> UNSTARTED : GIVEN_UP) }

	/* A disk from before the last upload begins no epoch, so the oldest that matters is level with the site. */
	:: atomic { reboots < REBOOTS -> reboots++;
		if
		:: !ashore -> copy(disk, site)
		:: skip
		fi;
		copy(board, disk); low = keptLow;
		high = (BUG_REBOOT_TAKES_NO_TIME -> low : NO_BOUND);
		attempt = BUG_AHEAD_OUTLASTS_CRASH && board.lift == RELEASED; attemptSaved = attempt && site.lift == RELEASED }
	od
}

active proctype Site() {
	site.drive;
end:	do
	:: d_step { site.timerSet && !siteFired && time >= DUE -> siteFired = 1; inInbox = 1 }
	:: d_step { !ashore -> ashore = 1; site.lift = (site.lift == RELEASED -> DOUBTED : site.lift) }
	:: d_step { ashore && inInbox && site.timerSet -> inInbox = 0; fire(site) }
	:: d_step { ashore && site.lift == WAITING && !echo && (site.drive == FULFILLED || BUG_SERVER_RELEASES_AHEAD) && DUE <= time && time < LATEST ->
		startLift; site.lift = FULFILLED }
	:: d_step { ashore && site.lift == WAITING && time >= LATEST -> site.lift = (echo && !BUG_ECHO_EXPIRES -> DOUBTED : UNSTARTED) }
	:: d_step { ashore && site.lift == FULFILLED && !echo -> site.lift = WAITING; echo = 1 }
	:: assert(site.lift != UNSTARTED || !lifts)
	:: assert(listedHalt != UNSTARTED || !halts)
	od
}
