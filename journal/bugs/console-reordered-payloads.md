# The console reordered and merged payloads

**Found by** a model, in Chromium on real servers.

**How it showed.** `{"b":1,"10":2}` was shown reordered, `{"a":1,"a":2}` merged, and two Hebrew strings in an array changed places.

**Cause.** Payloads were parsed into objects and printed again, as one run of text.

**Fix.** A payload is cut out of the answer as text and never parsed. Each string that is not ASCII is isolated.

**Cost.** Escapes are shown as they were saved, so Go's `\u003c` is no longer shown as `<`.

**Test.** `TestConsoleShowsPayloadsAsTheyWereSaved`.
