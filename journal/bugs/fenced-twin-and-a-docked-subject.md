# A tractor that heard of its clone while docked did not stand by

- **Found by** a model's test run on real processes, on [an earlier fix](rolled-back-disk-stood-by.md).
- **How it showed.** A clone fenced the original, and docked. The original linked, and heard of its loss. After an undock it took the subject from the clone while that was silent, and the clone's provisional steps were rejected.
- **Cause.** It stood by only if its own name held the subject at the moment of the denial.
- **Fix.** A denial also says that another run of the same tractor ended this one. An old disk is told from a twin as before.
- **Not done.** Leaving out every entry of an earlier run was suggested. A fenced original that rebooted offline would then take the subject back.
- **Cost.** A disk that stands by for this needs the subject given to it.
- **Test.** `edge.TestATractorThatHearsOfItsCloneWhileDockedStandsBy`.
