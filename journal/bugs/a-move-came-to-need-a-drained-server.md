# A move came to need a server that was safe to stop

**Found by** a script on real processes, in one run of nine on a busy machine. Version 6 did the same in one run of three.
On a site of five, one server was drained and stopped. A second was drained, called safe to stop once the first had been replaced, and stopped. One shard then saved nothing until either came back.

**Cause.** The repair was followed at once by moves for balance. One made the shard's only live witness a replica, and then removed a sound voter.
Until that voter had become a witness, some milliseconds later, the group had three live servers, and the drained one was among them. The [test for a safe stop](safe-to-stop-when-needed.md) was true when it was asked, and nothing kept it so.

**Wrong guesses.** That the witness had been dropped before its promotion, or had forgotten whom it had met. A copy of the shard, logged 120 ms before the stop, showed that a move was under way.

**Options.**

- Plan no move for balance in a group with a drained replica. A move that was planned before the drain has the same gap.
- Call no server safe while one of its groups is moving. The move can begin after the verdict, as this one did.
- Remove no voter if the group can save without its drained servers now, and could not then. This was chosen, since every move goes through that step.

**Cost.** Such a shard keeps four voters, and shows as moving, until the drained server is undrained or replaced, or the dead one is back.

**Test.** `node.TestAMoveDoesNotComeToNeedAServerThatIsSafeToStop`. Without the fix the verdict is taken back twice in two seconds.
