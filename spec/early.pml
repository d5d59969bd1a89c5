/* A keyed commitment in two entries (internal/core/commitment/early.go, internal/host/actor/grant.go, internal/shard/key_registry.go).
 * The step that opens it also releases it, and the call waits for a grant that no entry records until the outcome's.
 * Only the grant that found the key free lets it start so. If that goes to the inbox instead, or the key is a rival's,
 * the call never started and never will. The run may end at any time and yet go on acting.
 * The key's shard may lose its rows, and an operator may import the key. keys.pml has the queues, the holder's word and backups. */

#include "bugs.h"

mtype = { CLAIMING, WAITING, RELEASED, DOUBT, DONE, UNSTARTED, NONE, HELD, PERMITTED, CALLED, WITHDRAWN, ME, RIVAL, GRANT, DENIAL }

/* The subject's shard. early says that the release is the opening step's. */
mtype phase = RELEASED, inbox;
bit awaiting = 1, early = 1, unwanted, claimQueued = 1, inboxProves, ended;
/* The run that has the early release. */
mtype attempt = HELD;
/* The key's shard. A denial is that of a rival's holding, or of the key's being taken away. */
mtype owner = NONE;
bit denied, takenAway, lost, vetting;
/* Answers on their way. A first grant reaches one courier once. The others may come again at any time. */
bit firstGrant, grantSent, provenGrantSent, denialSent, provenDenialSent;
byte calls, rivalCalls;

#define SETTLED (phase == DONE || phase == UNSTARTED)
#define WHOLE (!lost || BUG_PROOF_AFTER_LOSS)
#define MAY_BE_GRANTED (awaiting && early && (phase == RELEASED || phase == DOUBT))

inline check() {
	assert(calls + rivalCalls <= 1);
	assert(phase != UNSTARTED || calls == 0);
	assert(phase != CLAIMING || unwanted || claimQueued || inbox);
}

inline handBack() { phase = (awaiting -> CLAIMING : WAITING); early = 0 }

active proctype world() {
	do
	/* A batch's claim, however late. */
	:: atomic { !vetting && !denied && !takenAway && (owner == NONE || BUG_BATCH_GRANTS_AGAIN && owner == ME) -> owner = ME; firstGrant = 1 }
	/* A claim by itself. */
	:: atomic { !vetting && takenAway -> if :: BUG_IMPORT_IS_PROOF && WHOLE -> provenDenialSent = 1 :: else -> denialSent = 1 fi }
	:: atomic { !vetting && !takenAway && (denied || owner == RIVAL) -> denied = 1; if :: WHOLE -> provenDenialSent = 1 :: else -> denialSent = 1 fi }
	:: atomic { !vetting && !takenAway && !denied && owner != RIVAL ->
		if :: owner == NONE || BUG_OWN_KEY_IS_FREE -> firstGrant = 1 :: else -> grantSent = 1 fi; owner = ME }
	:: atomic { !vetting && owner == NONE && rivalCalls == 0 -> owner = RIVAL; rivalCalls = 1; check() }
	:: atomic { !lost && owner == ME -> owner = RIVAL; takenAway = 1 }

	/* Its shard loses the key's rows, and decides nothing until it has asked about the key's users.
	 * A grant that was on its way has arrived by then, or finds no attempt. */
	:: atomic { !lost && !takenAway -> lost = 1; vetting = 1; owner = NONE; denied = 0; firstGrant = 0; grantSent = 0; provenGrantSent = 0 }
	:: atomic { vetting && (BUG_SWEEP_SKIPS_RELEASE || !(MAY_BE_GRANTED && phase == RELEASED)) -> vetting = 0;
		if
		:: rivalCalls > 0 -> owner = RIVAL
		:: rivalCalls == 0 && phase != UNSTARTED && (!awaiting || inbox == GRANT || MAY_BE_GRANTED && phase == DOUBT && !BUG_SWEEP_SKIPS_DOUBT) -> owner = ME
		:: MAY_BE_GRANTED && phase == DOUBT && !BUG_SWEEP_SKIPS_DOUBT -> owner = RIVAL /* Another is in doubt too, or an operator imports the key. */
		:: else
		fi }

	/* The courier offers a first grant to its host. If that has no use for it, it is a verdict with proof. */
	:: atomic { firstGrant && WHOLE && attempt == HELD -> firstGrant = 0; attempt = PERMITTED; provenGrantSent = provenGrantSent | BUG_USED_GRANT_IS_PROOF }
	:: atomic { firstGrant -> firstGrant = 0; if :: WHOLE -> provenGrantSent = 1 :: else -> grantSent = 1 fi }
	:: atomic { BUG_ANY_GRANT_STARTS && grantSent && attempt == HELD -> attempt = PERMITTED }
	:: atomic { claimQueued && (grantSent || provenGrantSent) -> claimQueued = 0; inbox = GRANT; inboxProves = provenGrantSent }
	:: atomic { claimQueued && (denialSent || provenDenialSent) -> claimQueued = 0; inbox = DENIAL; inboxProves = provenDenialSent }

	/* The run. It may record a grant that it has used in a step of its own. */
	:: atomic { attempt == PERMITTED -> attempt = CALLED; calls++; check() }
	:: atomic { attempt == HELD || attempt == PERMITTED -> attempt = WITHDRAWN }
	:: atomic { !ended && early && awaiting && (attempt == PERMITTED || attempt == CALLED) -> awaiting = 0; claimQueued = 0 }
	:: atomic { !ended -> ended = 1; phase = (phase == RELEASED && early -> DOUBT : phase) }
	/* Its word, in a step or in a late report. */
	:: atomic { early && !SETTLED && attempt == CALLED -> phase = DONE; awaiting = 0; check() }
	:: atomic { early && !SETTLED && attempt == WITHDRAWN -> handBack(); check() }

	/* Any holder takes a verdict. */
	:: atomic { inbox ->
		if :: MAY_BE_GRANTED && (inboxProves || BUG_ANY_VERDICT_IS_PROOF) -> handBack() :: else fi;
		if
		:: awaiting && inbox == GRANT -> awaiting = 0; phase = (phase == CLAIMING -> WAITING : phase)
		:: awaiting && inbox == DENIAL && phase == CLAIMING -> phase = UNSTARTED; awaiting = 0
		:: awaiting && inbox == DENIAL && phase != CLAIMING -> unwanted = !BUG_DENIAL_IS_FORGOTTEN
		:: else
		fi; inbox = 0; inboxProves = 0; check() }
	:: atomic { phase == CLAIMING && unwanted -> phase = UNSTARTED; awaiting = 0; check() }
	/* The release and call of a commitment whose grant is recorded. */
	:: atomic { phase == WAITING && !unwanted -> phase = DONE; calls++; check() }
	od
}
