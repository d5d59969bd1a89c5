# A lookup of its host made a stale request new

- **Found by** a model's test run on three real servers under load.
- **How it showed.** All three were paused for 12 s. In four of eight pauses, 5 to 15 requests with `queue_seconds: 1` then ran and were saved. All were for subjects that were not in memory. Version 3 has it too.
- **Cause.** A host dates a request when it is offered one. If it lacks the subject, the dispatcher looks the holder up and hands the request over again, with a new date. Nothing counted the time between.
- **Fix.** A visit carries the time at which it began, and its age is checked where every lookup ends.
- **What failed.** A check when the offer comes back is not enough, since the pause can fall in the lookup.
- **Cost.** One more reading of the clock for a request that leaves the quick path.
- **Left.** A pause between the host's own check and the handler's start cannot be seen by any check before it. With the fix, twelve pauses on real servers of two cores let three late steps be saved, at most two at once, which fits that.
- **Test.** `dispatch.TestARequestDoesNotRunAfterAFreezeWhileItsHostIsLookedUp`.
