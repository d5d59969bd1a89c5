# A hung action left the status well

**Found** by a model's test run on real processes. A `do` whose promise never settled was still open after 150 s, with the status "all is well" and nothing in the log.

**Cause.** The executor reported calls that failed, and work that waited. One call that never ended was neither.

**Fix.** Each destination lists its calls under way. The status and the log name the oldest once it has lasted for 2 minutes, or for the `LongestCall` that its performer declares.

Comparing a call with its action's others was the first idea, and was not built: a host that has just started knows no others. Ending the call's context would stop only code that heeds it, and could cut a sound lift in half.

**Cost.** Two pointers and two strings in each call. An application whose sound calls take minutes gets a warning until it says so.

**Test.** `host.TestACallThatDoesNotEndIsNamed`.
