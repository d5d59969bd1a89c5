# An app's build leaves out modules that load late

**Found by** a model's test run on real processes, which checked [the fix for JSON](a-build-left-out-imported-json.md). It is open.

**How it showed.** An `apply` required a module that nothing had loaded, and a release changed only that. An old snapshot gave a total of 2,784, where replays give 1,200 or 12,000.

**Cause.** The build lists what is loaded when the app's import ends.

**Weighed, not built.** Hashing every module in the app's folder would count its data files in JSON, and a host exits when its app's build changes. Refusing a late load would break apps that do it harmlessly. Refusing one only inside an `apply` is the next thing to try.

**Test.** The SDK's "a build covers the JSON that its app requires late", marked as expected to fail.
