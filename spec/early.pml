/* A tractor starts long actions offline, and reports on them reach the site before its steps do. The site keeps each, within a bound,
   until its release is saved or never can be. A report may come twice, or name a call that was never made. Each step is atomic. */
#include "bugs.h"

/* The step at each position opens and releases one commitment, or does something else. */
#define POSITIONS 3
#ifndef ROOM
#define ROOM 2
#endif

byte head, saved, kept, i;
bit holds = 1;
bit called[POSITIONS + 1], answered[POSITIONS + 1], early[POSITIONS + 1], inbox[POSITIONS + 1], shown[POSITIONS + 1];
byte settlements[POSITIONS + 1];

#define known(p) (p <= saved && called[p])
#define mayYetBeSaved(p) (holds && p > saved)

inline passOn() {
	for (i : 1 .. POSITIONS) {
		if
		:: early[i] && !mayYetBeSaved(i) ->
			early[i] = 0; kept--;
			if
			:: known(i) || BUG_UNMATCHED_IS_QUEUED -> inbox[i] = 1
			:: else -> shown[i] = !BUG_UNMATCHED_IS_DROPPED
			fi
		:: else
		fi
	}
	i = 0
}

#define REPORT(p) \
	:: d_step { mayYetBeSaved(p) && (early[p] || kept < ROOM) -> kept = kept + !early[p]; early[p] = 1; answered[p] = 1 } \
	:: d_step { mayYetBeSaved(p) && BUG_FULL_ROOM_SAYS_KEPT -> answered[p] = 1 } \
	:: d_step { known(p) && !settlements[p] -> inbox[p] = 1; answered[p] = 1 } \
	:: d_step { inbox[p] -> assert(known(p)); /* A holder stops at an item whose commitment it lacks. */ \
		inbox[p] = 0; settlements[p]++; assert(settlements[p] == 1) } \
	:: assert(!answered[p] || early[p] && mayYetBeSaved(p) || inbox[p] || settlements[p] || shown[p] && !known(p))

active proctype Site() {
end:	do
	:: d_step { head < POSITIONS -> head++; called[head] = 1 }	/* It cannot know of a takeover. */
	:: d_step { head < POSITIONS -> head++ }
	:: d_step { holds && saved < head -> saved++; passOn() }
	:: d_step { holds && saved < head -> saved = head; passOn() }
	:: d_step { holds && !BUG_TAKEOVER_LEAVES_REPORTS -> holds = 0; passOn() }
	:: d_step { holds && BUG_TAKEOVER_LEAVES_REPORTS -> holds = 0 }
	REPORT(1)
	REPORT(2)
	REPORT(3)
	od
}
