# A lookup of work under way was doubted at once

**Found** by a model's test run on real processes. All of 40 lookups of a long action were in doubt within 6 s, where the manual says that they ask for about 20 s.

**Cause.** A lookup asks again while its answer is unknown. The newer answer, that the work is accepted, passed through it as if the lookup itself were a long action.

**Fix.** It counts as no decision. That costs nothing.

**Test.** The case "under way" of `tessel.TestALookupAsksAboutTheOthersKeyUntilItHasADecision`.
