# Subjects stayed stuck on a host that outlived an abandonment

**Found by** a model's test run on real processes.

**How it showed.** A worker's subjects saved steps that `server abandon` then gave up. They refused every request, since "the shard's image is behind what it has saved", and the status was well.

**Cause.** A forced recovery ended no run. So the host trusted its memory of a history that the shard no longer had. There were two more cases. A commitment whose outcome was given up stayed released for ever.
And if a run's fence was given up, the shard took that run for live as long as it heard the host.

**Fix.** When a shard's leader reports another count of forced recoveries, each host begins a new run there, and fences all its earlier ones. A subject also believes an image that was read through a barrier, whatever it had saved.

**Not taken.** That last change alone, my first thought, frees only the subjects that get a request. Fences by the shard would miss a run whose enrolment was given up. Terms cannot be the sign, since they also leap at a seal.

**Cost.** An abandonment is a failover for the shard's subjects, so calls that are under way are in doubt until they report. Pins stay.

**Test.** `node.TestAHostThatOutlivesAnAbandonmentForgetsWhatWasGivenUp`.
