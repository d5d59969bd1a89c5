/* Two servers share a subject, through fences, takeovers and planned moves. */

#define RUNS 2
#ifndef POSITIONS
#define POSITIONS 4
#endif
#define FIRST 1		/* the runs are alike, so one of them may as well write first */
#define TRACTOR 0
#define isTractor(r) false

#include "bugs.h"
#include "shard.pml"
#include "action.pml"
#include "server.pml"

init {
	atomic { run Server(1); run Server(2) }
end:	do
	/* A fence needs no reason: the run may be dead, frozen, cut off or well. */
	:: d_step { !ended[1] -> fence(1, false) }
	:: d_step { !ended[2] -> fence(2, false) }
	:: d_step { !ended[1] -> dead[1] = 1; forget(1); holds[1] = 0; quiet[1] = 0; asked[1] = 0; fence(1, true) }
	:: d_step { held -> takeover() }
	:: assert(truthful)
	:: assert(watched)
	:: assert(remembered(1) && remembered(2))
	od
}
