# The work that was set aside

After version 5 (44e844a), work went on with questions between subjects, discarding messages, erasing personal data, a larger freight example, restores in seeded days, and quicker starts.
It failed CI, and had open losses and wrong answers. About a hundred bugs were then found in version 5 itself, and it was decided to add nothing until those are fixed.

Commit 5767a80d has that work's whole tree, and is the second parent of 0c579745, which keeps version 5's. Its own commits, which ended at 1ee55035, were not recovered. Nor were two branches of later fixes to it.

Merging it and taking the features out again was the other way. It changed format 5 in place, which is released, and it had eased two rules of the checker that a review found too broad. So fixes were carried over one at a time:

| From that work | Now |
| --- | --- |
| Hosts of version 4 took a long target's 202 for done. | [Fixed](bugs/version-4-was-passed-long-work.md) |
| The rig let a frozen machine pass a lease check. | [Fixed](bugs/a-frozen-machine-passed-its-lease-check.md) |
| A second removal stranded the first. | [Fixed](bugs/a-second-removal-stranded-the-first.md) |
| Days on which most clocks are far ahead can fail the checker, rarely: days 202896 and 303965. | The rules were not eased. |
