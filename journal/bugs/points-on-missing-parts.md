# A keeper published points on parts that were not there

**Found** by a model's reading of the code. An archive that is copied in order of name gets its parts before its points, so a copied point may lack some.

**Cause.** A keeper went on from the newest point, and looked for its parts only after it had published.

**Fix.** It looks first.

**Cost.** Not measured. The look was made before too, but later.

**Tests.** `backup.TestAKeeperPublishesNothingOnPartsThatWentBeforeItBegan`.
