# An empty flag chose more, or another site

**Found by** a model's test runs on real processes.

**How it showed.** `resolve-many --subject ""` cancelled the doubts of all subjects, and `backup restore --backup ""` restored the newest backup. By reading, `--site ""` sent `server remove` to the asked server's own site,
`--id ""` made a new id for each retry, `dev --data ""` deleted its data on exit, and `cluster init --dir ""` wrote to the working folder.

**Cause.** Empty flags were refused by a list of names, and these were not on it. The first fix covered only the commands that call a site.

**Fix.** The root command refuses any flag that is given empty, but for three where empty chooses nothing: `--by`, `--reason` and `--credential`.
A setting's flag may be empty too, since that is the only way to undo the file's value, as a drill does with `--archive ""`.

A later reading found the same in `tessel-edge --config ""`, which started on the environment alone, and in `tessel-sim`, where `--keep ""` kept nothing. They refuse every empty flag.

**Cost.** A script that passed an empty flag for its default must leave it out.

**Test.** `TestRulingOnManyDoubts`, `cli.TestExitCodesAndMessages`, `TestAnEmptyConfigFlagIsRefused`, `TestAnEmptyFlagIsRefused`.
