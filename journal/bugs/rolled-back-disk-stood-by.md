# A disk that was rolled back to a takeover stood by

- **Found by** a model's test run on real processes.
- **How it showed.** A disk's image was made while the subject was taken over, and was put back after an undock. The tractor was linked, but refused every request until its lease lapsed, and logged nothing.
- **Cause.** The stored flag that keeps a fenced twin from taking the subject back was set by any takeover or lapse.
- **Fix.** It is set only if another run of the same tractor holds the subject. Nor is it set by an earlier run's steps that the shard had listed already, which mark an old copy. A tractor that stands by logs why.
- **Not done.** Keeping the epoch with the flag. The twin's next reboot begins a later epoch too, so the two would oust each other.
- **Cost.** A fenced twin that reboots, and loses the answer to its upload, is taken for an old copy. It then stands by only if it hears the other. An image made by version 3 or earlier keeps its flag.
- **Test.** `edge.TestADiskThatIsRolledBackToATakeoverTakesItsSubjectUp`.
