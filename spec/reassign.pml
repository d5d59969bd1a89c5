/* A job gives its move to tractors, any of which may be dead, or out of reach and at work.
   No lease helps: a tractor may claim its key, and then send, at any later time. */
#include "bugs.h"

#define TRACTORS 2
#ifndef KEYS
#define KEYS 3
#endif

#define UNUSED 0
#define USED 1
#define CLOSED 2

byte atCrane[KEYS], lifts;
bool claimed[KEYS];
/* A bit for each key under which a tractor has an offer in its inbox. */
byte offers[TRACTORS];

byte key;
bool done;

active [TRACTORS] proctype tractor() {
  byte k;
end:
  do
  :: select(k : 0 .. KEYS - 1);
     if
     :: atomic { (offers[_pid] & (1 << k)) && (!claimed[k] || BUG_NO_CLAIM) -> offers[_pid] = offers[_pid] & ~(1 << k); claimed[k] = true };
        if
        :: atomic {
             if
             :: atCrane[k] != CLOSED -> atCrane[k] = USED; lifts++; assert(lifts <= 1)
             :: else
             fi
           }
        :: claimed[k] = false /* It is recalled before it starts. */
        :: break /* It dies. */
        fi
     :: skip
     fi
  od
}

active proctype job() {
  byte t;
end:
  do
  :: atomic { !done -> select(t : 0 .. TRACTORS - 1); offers[t] = offers[t] | (1 << key); t = 0 }
  :: atomic {
       !done && key < KEYS - 1 ->
       if
       :: BUG_SILENCE_FREES_JOB -> key++
       /* The tractor may have taken the offer offline, and claim the key once it is back. */
       :: BUG_UNCLAIMED_IS_CLOSED && !claimed[key] -> key++
       :: atCrane[key] == USED -> done = true; assert(lifts == 1)
       :: atCrane[key] != USED -> atCrane[key] = (BUG_LOOKUP_LEAVES_KEY -> UNUSED : CLOSED); key++
       fi
     }
  od
}
