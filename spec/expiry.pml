/*
 * A shard's history expires. Each entry is a segment of its own, and belongs to one of two subjects.
 * A state is the set of entries that were applied to it, so any that is lost or counted twice shows.
 *
 * With PART=0 the log is checked: clocks, periods, and leaders that pass a subject over or repeat a command late.
 * With PART=1 the files are: replicas that crash and outlive the others, late uploads, backups and a drill.
 */
#include "bugs.h"

#ifndef ENTRIES
#define ENTRIES 3
#endif
#define PERIOD 2
#define LAST_TIME 3
#define YEAR 50
#define BIT(n) (1 << ((n) - 1))
#define UPTO(n) ((1 << (n)) - 1)
#define NONE 255

/* The log. A subject's beginning is the state as of its entries up to the shard's entry `through`. */
byte count, entriesOf[2], through[2], beginning[2], expiredCount, floor, spanEnd;

#if PART == 0

byte now, shardClock, wallLead, confirmed;
byte savedAt[ENTRIES + 1], sealClock[ENTRIES + 1], sealWall[ENTRIES + 1];
/* The last snapshot of each subject's holder, which may be wrong. */
byte cached[2];
/* A command that may be applied at any later time. */
typedef Late { bit made, subject; byte after, through, state };
Late late;
byte i, s, entries, period;

#define WALL (now + wallLead)
#define OLD(n) ((BUG_WALL_CLOCK_ALONE || shardClock >= sealClock[n] + period) && WALL >= sealWall[n] + period)

inline tidy() { i = 0; s = 0; entries = 0; period = 0 }

/* One server's setting may be too short. */
inline choosePeriod() {
	if
	:: period = PERIOD
	:: period = (BUG_OWN_SETTING_COUNTS -> 1 : confirmed)
	fi
}

inline between(whose, from, last) {
	entries = 0;
	for (i : from + 1 .. last) { entries = entries + ((entriesOf[whose] & BIT(i)) != 0) }
}

inline applyBeginning() {
	choosePeriod();
	if
	:: confirmed && OLD(late.through) && (late.after == through[late.subject] || BUG_LATE_BEGINNING_COUNTS) && late.through >= spanEnd ->
		assert(now >= savedAt[late.through] + PERIOD);
		between(late.subject, through[late.subject], late.through);
		expiredCount = expiredCount + entries; spanEnd = late.through;
		through[late.subject] = late.through; beginning[late.subject] = late.state
	:: else
	fi
}

active proctype world() {
	do
	:: atomic { now < LAST_TIME -> now++; if :: shardClock++ :: skip /* An outage. */ fi }
	:: atomic { wallLead == 0 -> wallLead = YEAR }
	:: atomic { !confirmed -> confirmed = PERIOD }
	:: atomic {
		count < ENTRIES -> count++;
		if :: s = 0 :: s = 1 fi;
		entriesOf[s] = entriesOf[s] | BIT(count);
		savedAt[count] = now; sealClock[count] = shardClock; sealWall[count] = WALL;
		if :: cached[s] = entriesOf[s] :: BUG_CACHED_SNAPSHOT_WILL_DO -> cached[s] = 0 fi;
		tidy()
	}
	od
}

/* Nothing makes it come to each subject. */
active proctype leader() {
	do
	:: atomic {
		count > floor ->
		if :: late.subject = 0 :: late.subject = 1 fi;
		select(i : floor + 1 .. count);
		late.made = 1; late.after = through[late.subject]; late.through = (i > late.after -> i : late.after);
		late.state = (BUG_CACHED_SNAPSHOT_WILL_DO -> cached[late.subject] & UPTO(late.through) :
			beginning[late.subject] | entriesOf[late.subject] & UPTO(late.through) & ~UPTO(late.after));
		tidy()
	}
	:: atomic { late.made -> applyBeginning(); tidy() }
	:: atomic { spanEnd > floor && (expiredCount == spanEnd || BUG_CUT_UNCOUNTED) -> floor = spanEnd }
	/* A command of the last leader's, from before the subject's latest beginning. */
	:: atomic { late.made && late.after > 0 -> late.after = 0; late.state = entriesOf[late.subject] & BIT(1); late.through = (BUG_LATE_BEGINNING_COUNTS -> spanEnd : 1) }
	od
}

/* A build that cannot read the beginning stops. */
active proctype host() {
	byte state;
	do
	:: atomic {
		if :: s = 0 :: s = 1 fi;
		if :: state = beginning[s] :: BUG_UNREADABLE_STARTS_EMPTY -> state = 0 fi;
		state = state | entriesOf[s] & ~UPTO(through[s]) & ~UPTO(floor);
		assert(state == entriesOf[s]);
		state = 0; tidy()
	}
	od
}

#else

#define REPLICAS 2
#ifndef ARCHIVE
#define ARCHIVE 1
#endif
/* How far each replica has applied the floor, and has it in a checkpoint. */
byte applied[REPLICAS], durable[REPLICAS], files[REPLICAS];
byte objects, archived, uploading;
/* A backup needs the segments after its floor, up to its count. */
typedef Backup { byte floor, count };
Backup newest, underWay, byHand;
/* What a sweep has found that it may delete, and how far the sweeps have come. */
byte doomed, swept;
byte r;

#define NEEDS(b) (b.floor == NONE -> 0 : UPTO(b.count) & ~UPTO(b.floor))
#define LEAST (durable[0] < durable[1] -> durable[0] : durable[1])

inline take(b) { b.floor = floor; b.count = count }

/* Any replica may be the only survivor of a power cut. */
inline check() {
	for (r : 0 .. REPLICAS - 1) { assert((UPTO(count) & ~UPTO(durable[r]) & ~files[r] & ~objects) == 0) }
	r = 0;
	assert((NEEDS(newest) & ~objects) == 0);
	assert((NEEDS(byHand) & ~objects) == 0)
}

active proctype site() {
	atomic { take(newest); underWay.floor = NONE; byHand.floor = NONE }
	do
	:: atomic { count < ENTRIES -> count++; files[0] = files[0] | BIT(count); files[1] = files[1] | BIT(count) }
	:: atomic { ARCHIVE && archived < count -> archived++; objects = objects | (archived > floor -> BIT(archived) : 0); uploading = archived }
	/* An earlier leader's upload lands. */
	:: atomic { uploading -> objects = objects | BIT(uploading); uploading = 0 }
	:: atomic { floor < (BUG_CUT_BEFORE_UPLOAD || !ARCHIVE -> count : archived) -> floor++ }
	:: atomic { underWay.floor == NONE -> take(underWay) }
	:: atomic { underWay.floor != NONE && archived >= underWay.count -> newest.floor = underWay.floor; newest.count = underWay.count; underWay.floor = NONE; underWay.count = 0; check() }
	:: atomic { byHand.floor == NONE && archived == count -> take(byHand); check() }
	:: atomic {
		!doomed ->
		doomed = objects & UPTO((BUG_ARCHIVE_GOES_BY_LEADER -> floor : LEAST)) & ~NEEDS(newest) & (BUG_BACKUP_BY_HAND_EXPIRES -> 255 : ~NEEDS(byHand));
		doomed = doomed & (BUG_BACKUP_UNDER_WAY_UNSEEN -> 255 : UPTO(newest.floor)) & (BUG_SWEEPS_ONLY_ONCE -> ~swept : 255);
		swept = swept | (BUG_SWEEPS_ONLY_ONCE -> doomed : 0);
		assert((objects & ~doomed & UPTO(LEAST) & UPTO(newest.floor) & ~NEEDS(byHand)) == 0)
	}
	:: atomic { doomed -> objects = objects & ~doomed; doomed = 0; check() }
	/* A copy that was restored from the newest backup cuts on by itself. */
	:: atomic { BUG_DRILL_DELETES -> objects = objects & ~UPTO(newest.count); check() }
	od
}

active [REPLICAS] proctype replica() {
	byte me = _pid - 1;
	do
	:: atomic { applied[me] < floor -> applied[me] = floor }
	:: atomic { durable[me] < applied[me] -> durable[me] = applied[me] }
	:: atomic { files[me] = files[me] & ~UPTO((BUG_DELETES_BEFORE_CHECKPOINT -> applied[me] : durable[me])); check() }
	/* It drops its copies for the archive's. */
	:: atomic { me == 0 -> files[me] = files[me] & ~(objects & UPTO(archived) & ~UPTO(applied[me])); check() }
	:: atomic {
		r = (files[1 - me] | objects) & ~files[me] & (BUG_REPAIR_FETCHES_EXPIRED -> 255 : ~UPTO(applied[me]));
		assert((r & UPTO(applied[me])) == 0);
		files[me] = files[me] | r; r = 0
	}
	od
}

#endif
