# An app was run as the main program

**Found by** a model's test run on real processes.

**How it showed.** Code behind the usual test of `process.argv[1]` ran in every child of every host.

**Cause.** Under `--eval`, Node.js puts the first argument there, and that is the app's path.

**Fix.** The child puts its own path there before it imports the app.

**Cost.** None.

**Tests.** In sdk/typescript/test: "an app is not the main program".
