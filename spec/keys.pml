/* Two commitments of different subjects claim one chosen key (internal/shard/keys.go, internal/shard/replica/courier.go).
 * A grant reaches its subject through the inbox, or straight from the courier in the step that records it.
 * Every message may be repeated, and come at any later time. A backup holds the couriers, and copies one shard at a time. */

#include "bugs.h"

mtype = { UNOPENED, AWAITING, GRANTED, STARTED, FREED, WON, DENIED }

#define CLAIMS 2
#define NOBODY CLAIMS

/* Each subject's shard. Its queue holds the claim, the unclaim, or both in that order. */
mtype state[2] = UNOPENED, inbox[2];
bit claimQueued[2], unclaimQueued[2];

/* The key's shard. */
byte owner = NOBODY;
bit denied[2];

/* What has ever been sent: the claim, the unclaim, and the answers to each. */
bit claimSent[2], unclaimSent[2], wonSent[2], deniedSent[2], freedSent[2];
/* What the courier has passed on: a Delivered, or a grant for the host. */
bit wonPassed[2], deniedPassed[2], freedPassed[2], grantPassed[2];

/* The backup. */
bit held, keyCopied, subjectCopied[2], hadGrant[2];
byte ownerInCopy;

#define MAY_ACT(i) (state[i] == GRANTED || state[i] == STARTED)

inline check() {
	assert(!(MAY_ACT(0) && MAY_ACT(1)));
	/* A claim that has left its queue has been answered, or its commitment would wait for ever. */
	assert(state[me] != AWAITING || claimQueued[me] || inbox[me]);
	/* A key that its owner has given up is free, once the queue is empty. */
	assert(owner != me || state[me] != FREED || unclaimQueued[me]);
	assert(!keyCopied || !hadGrant[me] || ownerInCopy == me);
}

active [2] proctype subject() {
	bit me = _pid;
	do
	:: atomic { state[me] == UNOPENED -> state[me] = AWAITING; claimQueued[me] = 1; check() }
	/* It is cancelled before it starts, or its one call is refused. */
	:: atomic { state[me] == AWAITING || MAY_ACT(me) -> state[me] = FREED; unclaimQueued[me] = 1; check() }
	:: atomic { state[me] == GRANTED -> state[me] = STARTED; check() }

	/* The courier reads the front of the queue. */
	:: atomic { !held && claimQueued[me] -> claimSent[me] = 1 }
	:: atomic { !held && unclaimQueued[me] -> unclaimSent[me] = 1 }

	/* The key's shard. */
	:: atomic { claimSent[me] ->
		if
		:: denied[me] && !BUG_LATE_CLAIM_WINS -> deniedSent[me] = 1
		:: else ->
			if
			:: owner == NOBODY || owner == me -> owner = me; wonSent[me] = 1
			:: else -> denied[me] = 1; deniedSent[me] = 1
			fi
		fi; check() }
	:: atomic { unclaimSent[me] -> denied[me] = 1; owner = (owner == me -> NOBODY : owner); freedSent[me] = 1; check() }

	/* The courier takes an answer. */
	:: atomic { !held && wonSent[me] -> wonPassed[me] = 1 }
	:: atomic { (!held || BUG_GRANT_IGNORES_HOLD) && wonSent[me] -> grantPassed[me] = 1 }
	:: atomic { !held && deniedSent[me] -> deniedPassed[me] = 1 }
	:: atomic { !held && freedSent[me] -> freedPassed[me] = 1 }

	/* Delivered. */
	:: atomic { wonPassed[me] && claimQueued[me] -> claimQueued[me] = 0; inbox[me] = WON; check() }
	:: atomic { deniedPassed[me] && claimQueued[me] -> claimQueued[me] = 0; inbox[me] = DENIED; check() }
	:: atomic { freedPassed[me] && !claimQueued[me] -> unclaimQueued[me] = 0; check() }

	/* A step takes a verdict from the inbox. */
	:: atomic { inbox[me] ->
		if
		:: state[me] == AWAITING && inbox[me] == WON -> state[me] = GRANTED
		:: state[me] == AWAITING && inbox[me] == DENIED -> state[me] = FREED; unclaimQueued[me] = 1
		:: else
		fi; inbox[me] = 0; check() }

	/* A step brings a grant with it. */
	:: atomic { grantPassed[me] && (state[me] == AWAITING || BUG_GRANT_AFTER_CANCEL && state[me] == FREED) ->
		state[me] = GRANTED; claimQueued[me] = 0; check() }
	:: atomic { BUG_GRANT_EMPTIES_QUEUE && grantPassed[me] -> claimQueued[me] = 0; unclaimQueued[me] = 0; check() }

	:: atomic { held && !subjectCopied[me] -> subjectCopied[me] = 1; hadGrant[me] = MAY_ACT(me); check() }
	od
}

active proctype backup() {
	held = 1;
	atomic { keyCopied = 1; ownerInCopy = owner }
}
