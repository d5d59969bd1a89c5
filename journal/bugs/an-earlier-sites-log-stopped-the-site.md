# An earlier site's log and store stopped the restored site

**Found by** a reading of the code, and shown by a model on real processes.

**How it showed.** One server restarted with `log/` and `store/` from before a restore, beside its own `identity.json`. Its shards fell in dispute, though two servers were sound.

**Cause.** Neither part said which founding of the site it was from.

**Fix.** Each has an empty file whose name gives the site's id and the server. A server refuses a part with another's, before it opens either if it knows its site, and otherwise before any replica runs.
A name needs no checksum and no new format, and earlier releases pass it by.

**Cost.** Two more flushes at a first start.

**Left.** A part that this release has never run on has no label, and is taken for the server's own.

**Test.** `node.TestALogOrStoreOfAnEarlierSiteOrAnotherServerIsRefused` failed without the fix.
