# An app's build left out the JSON that it imports

**Found by** a model's test run on real processes, which checked [the rule for snapshots](outdated-snapshots-of-an-app-were-used.md).

**How it showed.** A release of a compiled app changed only a table in JSON, which an `apply` uses. A subject's total was 2,784, where the two releases' replays give 1,200 and 12,000.

**Cause.** The build is a hash of the scripts that the debugger lists, and JSON is no script. The first fix was tried only with `.ts` apps, whose loader makes a script of it.

**Fix.** The build also covers Node's cache of modules, which has JSON and addons. An app that is itself installed under `node_modules` had none of its files counted, and now has those of its own package.

**Left.** A file that an app reads with `fs` is an input like the environment or the clock, which `apply` must not use. The manual says to raise the version then.

**Cost.** None.

**Test.** The SDK's "a build covers the JSON that its app imports", and "requires". Both failed without the fix.
