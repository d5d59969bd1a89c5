/* Two commitments of different subjects claim one chosen key (internal/shard/keys.go, internal/shard/replica/outboxrelay.go).
 * A grant reaches its subject through the inbox, or straight from the courier in the step that records it.
 * A claim on a key that is taken is denied only on the word of the holder's shard, which may instead bring the holder's unclaim.
 * The courier is handed a new claim as it is saved, and forgets its queue without reading it unless it has been told of more.
 * Every message may be repeated, and come at any later time. A backup holds the couriers, and copies one shard at a time. */

#include "bugs.h"

mtype = { UNOPENED, AWAITING, GRANTED, STARTED, FREED, WON, DENIED }

#define CLAIMS 2
#define NOBODY CLAIMS

/* Each subject's shard. Its queue holds the claim, the unclaim, or both in that order. */
mtype state[2] = UNOPENED, inbox[2];
bit claimQueued[2], unclaimQueued[2];

/* Its courier: whether it knows the queue, has the claim in hand, has been told of more, or has yet to be told.
 * The second subject's is left out, and always knows. */
bit watched[2], inHand[2], refilled[2], untold[2];

/* The key's shard. */
byte owner = NOBODY;
bit denied[2];

/* What has ever been sent: the claim, the unclaim, and the answers to each. */
bit claimSent[2], unclaimSent[2], wonSent[2], deniedSent[2], freedSent[2];
/* What the courier has passed on: a Delivered, or a grant for the host. */
bit wonPassed[2], deniedPassed[2], freedPassed[2], grantPassed[2];
/* The holder's word: asked for, as its shard gave it, and as the courier sent it on with the claim. */
bit contested[2], keepsHeard[2], gaveUpHeard[2], keepsSent[2], gaveUpSent[2];
/* The other had given the key up before this one was opened. */
bit openedAfter[2];

/* The backup. */
bit held, keyCopied, subjectCopied[2], hadGrant[2];
byte ownerInCopy;

#define RIVAL (1 - me)
#define MAY_ACT(i) (state[i] == GRANTED || state[i] == STARTED)

#define QUEUED (claimQueued[me] || unclaimQueued[me])

inline check() {
	assert(!QUEUED || watched[me] || untold[me]);
	assert(!(MAY_ACT(0) && MAY_ACT(1)));
	/* A claim that has left its queue has been answered, or its commitment would wait for ever. */
	assert(state[me] != AWAITING || claimQueued[me] || inbox[me]);
	/* A key that its owner has given up is free, once the queue is empty. */
	assert(owner != me || state[me] != FREED || unclaimQueued[me]);
	assert(!keyCopied || !hadGrant[me] || ownerInCopy == me);
	assert(!openedAfter[me] || state[me] != AWAITING || inbox[me] != DENIED);
}

/* The key's shard gets a claim, with the holder's word that it keeps the key or without. */
inline claim(confirmed) {
	if
	:: denied[me] && !BUG_LATE_CLAIM_WINS -> deniedSent[me] = 1
	:: else ->
		if
		:: owner == NOBODY || owner == me -> owner = me; wonSent[me] = 1
		:: owner == RIVAL && (confirmed || BUG_DENIED_UNASKED) -> denied[me] = 1; deniedSent[me] = 1
		:: else -> contested[me] = 1
		fi
	fi
}

inline giveUp() { state[me] = FREED; unclaimQueued[me] = 1; untold[me] = me == 0 && !(BUG_UNCLAIM_BEHIND_A_CLAIM_IS_UNTOLD && claimQueued[me]) }

inline unclaim(who) { denied[who] = 1; owner = (owner == who -> NOBODY : owner) }

active [2] proctype subject() {
	bit me = _pid;
	do
	:: atomic { state[me] == UNOPENED -> state[me] = AWAITING; claimQueued[me] = 1; watched[me] = 1; inHand[me] = (me == 0); openedAfter[me] = (state[RIVAL] == FREED); check() }
	/* It is cancelled before it starts, or its one call is refused. */
	:: atomic { state[me] == AWAITING || MAY_ACT(me) -> giveUp(); check() }
	:: atomic { state[me] == GRANTED -> state[me] = STARTED; check() }

	:: atomic { untold[me] -> untold[me] = 0; refilled[me] = inHand[me]; watched[me] = 1 }
	/* The claim in hand has left the queue. */
	:: atomic { inHand[me] && !claimQueued[me] -> watched[me] = refilled[me]; inHand[me] = 0; refilled[me] = 0; check() }
	/* A new leader reads the queue, or the same one does after any other trip. */
	:: atomic { me == 0 -> watched[me] = QUEUED; inHand[me] = 0; refilled[me] = 0; untold[me] = 0 }

	/* The courier sends the front of the queue. A claim in a batch is one whose answer is lost unless it is a grant. */
	:: atomic { !held && (inHand[me] || watched[me] && claimQueued[me]) -> claimSent[me] = 1 }
	:: atomic { !held && watched[me] && !inHand[me] && unclaimQueued[me] -> unclaimSent[me] = 1 }

	/* The key's shard. */
	:: atomic { claimSent[me] -> claim(false); check() }
	:: atomic { keepsSent[me] -> claim(true); check() }
	:: atomic { gaveUpSent[me] -> unclaim(RIVAL); claim(false); check() }
	:: atomic { unclaimSent[me] -> unclaim(me); freedSent[me] = 1; check() }

	/* The holder's shard answers by its queue alone, and the courier sends that on. */
	:: atomic { contested[me] ->
		if
		:: unclaimQueued[RIVAL] || BUG_UNSTARTED_HOLDER_LOSES && state[RIVAL] != STARTED -> gaveUpHeard[me] = 1
		:: else -> keepsHeard[me] = 1
		fi }
	:: atomic { !held && keepsHeard[me] -> keepsSent[me] = 1 }
	:: atomic { (!held || BUG_WORD_IGNORES_HOLD) && gaveUpHeard[me] -> gaveUpSent[me] = 1 }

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
		:: state[me] == AWAITING && inbox[me] == DENIED -> giveUp()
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
