# Two tests of slow handlers relied on luck

**Found by** a model's runs of the host's tests, many times over. Both tests were wrong, and the host is unchanged.

**`host.TestAFindingDoesNotWaitForABacklogOfSlowItems`** failed about one run in 300. A host learns that a kind is slow by timing one step in 16, counted by each goroutine of its crew. The test meant its 100 items to be read together, so that one turn would come upon a timed step. But they raced the request that was to hold them back. Split over two turns and two goroutines, 31 went untimed, and the finding came half a second too late. The test now waits until that request's handler has begun. Its limit is the same. It passed 8,000 runs, and still fails if the inbox always goes first.

**`host.TestAnOverdueHandlerIsNotLostWithAStepWhoseOutcomeHandlerHangs`** failed about one run in 100. A hung handler is given up after 30 s and tried again two minutes later. The test waited two minutes from a request's receipt, which was enough only because that receipt usually waited out the hang. It now counts from the start of the hang, and allows one second more than those two times. It passed 2,000 runs.
