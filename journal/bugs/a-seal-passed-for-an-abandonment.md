# A seal passed for an abandonment, and the wrong side halted

**Found by** a model's reading of the code, and by another's test run on real processes. Four of five founders came back with disks from before a sixth server joined. When the sixth started, it halted, and they went on.

**Cause.** A map counted the control group's forced recoveries by its term. A restart without one replica raises the term just as far, so the old disks seemed to be an operator's choice.

**Fix.** The count comes from the log's index, which only a forced recovery makes leap.

**Cost.** None.

**Test.** `node.TestASealDoesNotMakeOldDisksTheChosenHistory`.
