# A subject between two hosts was a bystander when all its site's servers stalled

- **Found by** CI, once, under the race detector on an overloaded machine.
- **How it showed.** `TestThePartsRunAlone` reports a stall of all three servers at time 0, and the simulator counted 10 of the 20 subjects as struck.
- **Cause.** A fault struck the subjects that its servers held, by the journals. A subject whose last entry is a hand-over has no holder, so no fault could strike it. Two ordinary things give that at time 0: subjects follow a new leader while idle, or the test's own drain, which starts then, dates its hand-overs by a site's time that is a round trip behind. They are about 28 ms after time 0 in a calm run. The failed run's record was not kept, so which of the two it was is unknown.
- **Fix.** A fault of all of a site's servers also strikes its subjects that are between two hosts. The test is unchanged.
- **What failed.** 33 more runs, starved of CPU or with servers paused before time 0, did not repeat it. Counting such a subject as its last holder's would have excused what a drained server's crash did to subjects that had left it.
- **Cost.** None.
- **Test.** `nemesis.TestAFaultOfAWholeSiteStrikesItsSubjectsBetweenTwoHosts`.
