# Tests that were changed for the restart rule and the rows' checksums

Two fixes changed seven tests: [the wait for a server that is away](bugs/two-old-disks-lost-a-step-saved-during-a-stall.md), and [checksums](bugs/a-changed-row-was-trusted.md). A model that had written neither compared each test with version 5's.

| Test | What had changed | Verdict | Now |
| --- | --- | --- | --- |
| `node.TestABusyRackThatIsCutOffCostsAboutWhatOneServerDoes` | It became `...CostsOneWaitForAFourthServer`, and allowed 300 ms for 100. | The wait of two ticks is needed, but 90 runs took 199 to 202 ms. | It allows 250 ms. |
| `multiraft.TestAFourthServerIsAwaitedUnlessTwoAreSuspectedAndLate` | It was deleted. | One case demanded the unsafe shortcut. The other two still held. | `TestAFourthServerIsAwaitedForOneToTwoTicksThoughTwoAreSuspected` bounds the wait on both sides, whoever is suspected. |
| `multiraft.TestSurvivorsDoNotWaitForWhatOnlyTheLeaderHad` | The witnesses restarted too. | Needed, but the first case had gone. | That case is back: it must wait for the leader alone, and lose nothing when forced. One restarted replica must not wait. |
| `multiraft.TestLearnerSetsTheFloorOfASealOnlyIfItIsPastItsPromotion` | The same | As strict. Beside running witnesses both of its cases wait, so it could not tell them apart. | Unchanged |
| `multiraft.TestSurvivorsGetASavedEntryFromTheWitnesses` | One of six cases waits, and is forced. | As strict. The entry must still be kept. | Unchanged |
| `multiraft.TestForceIsRefusedUnlessItIsTheLastResort` | Its end waits for the dead witness. | As strict. Every refusal is still checked, and so is whom it waits for. | Unchanged |
| `store.TestDamageIsNeverServed` | It spoiled only files over 100,000 bytes, for 40,000. | A table that had grown to 53,000 bytes was thereby left out. | `TestDamageToASmallerTableIsNeverServedEither` spoils that one, and demands a checksum error and no wrong answer. |
