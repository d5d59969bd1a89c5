# Some of the console's words misled

**Found** by a model's test run in a browser. A start 1 h 58 min away read "in 1 h". A check that failed read "was tried in vain", as if the action had not happened. A search for "οδος" missed "ΟΔΟΣ".
A reading of the code added that the list of sites never came if its first call failed.

**Cause.** Times were cut to one unit, and names were compared in lower case, which is not case folding.

**Fix.** Hours and days come with the next unit. A search folds case and composes accents. The other two are reworded and retried.

**Cost.** A search by part of a name does more work for each name, which was not timed.

**Tests.** `test.TestConsoleDoesNotRoundAnHourAway`, `shard.TestASearchByNameIgnoresCaseAndCompositionInAnyScript`, `test.TestConsoleDoesNotSayThatASetbackDidNothing`, `test.TestConsoleOffersTheSitesThoughItsFirstCallForThemFailed`.
