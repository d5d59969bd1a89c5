# An empty flag chose more, or another site

**Found by** a model's test run on real processes.

**How it showed.** `resolve-many --subject ""` cancelled the doubts of all subjects. By reading, `--site ""` sent `server remove` to the asked server's own site, and `--id ""` made a new id for each retry.

**Cause.** Empty flags were refused by a list of names, and these were not on it.

**Fix.** Every command that calls a site refuses any flag that is given empty, but for three where empty chooses nothing: `--by`, `--reason` and `--credential`.

**Cost.** A script that passed an empty flag for its default must leave it out.

**Test.** `TestRulingOnManyDoubts`.
