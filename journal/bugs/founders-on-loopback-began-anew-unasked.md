# Founders on loopback began anew unasked

**Found** by a model's test on real processes. Three founders restarted on empty folders and served as a new site. A retry was saved again, and the crane lifted twice under one key.

**Cause.** [The earlier fix](empty-founders-founded-a-second-site.md) spared sites on loopback the word `tessel server found`, so that a first start needs no step. Nothing told that from a later start.

**Fix.** Such a founder writes a file beside its data folder when it has a site. While that is there, it founds another only on the word.
A file in the user's home would outlast more, but would also stop every test or script that deletes its whole folder and uses the path again.

**Cost.** To start afresh in the same place, delete that file too, or give the word.

**Tests.** `node.TestASiteOnLoopbackIsFoundedUnaskedOnlyOnce`, which failed without the fix.

**What is left.** If the folder above is lost too, it is a first start again. If that folder cannot be written, the server only logs a warning.
