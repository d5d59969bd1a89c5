# Founders on loopback began anew unasked

**Found** by a model's test on real processes. Three founders restarted on empty folders and served as a new site. A retry was saved again, and the crane lifted twice under one key.

**Cause.** [The earlier fix](empty-founders-founded-a-second-site.md) spared sites on loopback the word `tessel server found`, so that a first start needs no step. Nothing told that from a later start.

**Fix.** Such a founder writes a file beside its data folder when it has a site. While that is there, it founds another only on the word.
A file in the user's home would outlast more, but would also stop every test or script that deletes its whole folder and uses the path again.

**Cost.** To start afresh in the same place, delete that file too, or give the word.

**Tests.** `node.TestASiteOnLoopbackIsFoundedUnaskedOnlyOnce`, which failed without the fix.

**What is left.** If the folder above is lost too, it is a first start again.

## A folder above that cannot be written

**Found** by a model that [looked again](../limits-looked-at-again.md) at what was left. The founder only logged a warning, so a service that owns nothing but its data folder was never protected.

**Fix.** The first founder tries a write there before it founds a site unasked. If that fails it needs the word, and the status says why.
Writing the file itself first would be simpler, but a crash just then would leave a new site waiting for the word.

**Cost.** Such a site needs `tessel server found` at its first start.

**Test.** `node.TestAFounderThatCanLeaveNoTraceNeedsTheWord`, which failed without the fix.
