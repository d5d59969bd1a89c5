# The next action after a kill

**Problem.** With kills 5 s apart, saves resumed in 82 to 110 ms, but a subject's next action took 235 to 325. The aim is at most 100 ms more than a save.

**The guess was the dead host's [lease](lease-scheme.md), and it was wrong.** In a trace every quiet time ended about 100 ms after its fence. And two of the three latest actions were of subjects that had nothing in doubt, and so no quiet time.
Their commitments were opened at once and released 180 to 230 ms later. A run's first kill never showed this.

They had waited for a slot. At each later kill one successor had just restarted and had made no call, so its [limit on calls at once](calls-at-once.md) was 4.
It needed about 20, and the limit doubles with each round of calls, which took 100 ms. Freezes hid this, since a thawed host remembers its limit.

| Option | Verdict |
| --- | --- |
| A larger first limit | Not built. Every cold host would bring that many calls to a target of which nothing is known. |
| Hosts announce their limits, and a cold one takes another's | Not built. It needs a new message, and each of 20 hosts could take the whole of one's room. |
| Keep the limit on the disk | Not built. A worker has none, and a host that was merely idle gains nothing. |
| A successor gets one more for each release that it finds open while the last host's lease runs (kept) | The target was taking those calls. They are shared out just as the subjects are, and no message is needed. |

The price: the lost host's calls may still be in the target's queue, or hanging, and it then gets as many again, once. So a host inherits 64 at most, and none for a destination that it finds slow itself.
Leases and releases are as they were.

Three servers and the load on four busy cores, 4,000 requests and 400 commitments a second, and one run each. Times are in ms, for each kill in turn.

| | Request | Action |
| --- | --- | --- |
| Before | 95, 78, 73, 79 | 76, **237, 182, 263** |
| After | 82, 87, 90, 77, 116 | 72, 72, 88, 71, 116 |

The second build also had [the quicker replay](after-a-power-cut.md). A subject whose own call was cut off still starts its next no sooner than 101 ms after the fence.
