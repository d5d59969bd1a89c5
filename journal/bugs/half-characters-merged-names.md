# Names with half of a character became one

**Found by** a model's test run on real processes.

**How it showed.** Two keys, each cut by `slice` in the middle of a character, were taken for duplicates. Two such timers became one.

**Cause.** UTF-8 has no form for a lone surrogate, so the host read each as U+FFFD.

**Fix.** The one function that checks keys, destinations, timers, subjects, request ids and definitions' names refuses them. An action's answer with one is still fulfilled, and its reason says what was replaced.

**Cost.** Such a step now fails.

**Tests.** In sdk/typescript/test: "a name with half of a character fails its step".
