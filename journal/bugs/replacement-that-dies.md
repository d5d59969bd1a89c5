# Repair stopped when a replacement died

**Found by** a model's test run on real processes.

**How it showed.** A new server died while it took its copies. A second new one got none, and every shard stayed at two.

**Cause.** The moves to the dead server filled the budget for moves, and redirecting one needed room in it.

**Fix.** A group that is moving already is redirected at no charge.

**Cost.** None.

**Test.** `placement.TestMovesToAServerThatDiesGoToAnother`.
