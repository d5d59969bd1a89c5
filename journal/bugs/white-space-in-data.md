# Exact bytes came back compacted

**Found by** a model's test run on real processes.

**How it showed.** A signed JSON body that was stored through `data_base64` read back without its white space, from journals, feeds and CloudEvents.

**Cause.** Whatever held an object or an array was shown inline, and on one line.

**Fix.** The API gives such data in both forms, and takes both if they agree. A CloudEvent may have only one: it is inline with its spaces if it fits on a line, and otherwise in base64.

**Cost.** Such data is sent twice over HTTP. A reader of CloudEvents that looks only at `data` misses JSON with line breaks.

**Test.** `TestJSONWithWhiteSpaceIsGivenInBothForms`, `TestEventsKeepTheRulesOfTheFormat`. `FuzzData` now demands the same bytes back.

**Not taken.** Giving only `data_base64` is simpler. But many targets end their JSON replies with a line break, and every reader of a reply's `data` would have broken.
