# A check that disproved a ruling was dropped after a move or a retirement

- **Found by** a model's test runs on real processes.
- **How it showed.** An operator cancelled a lift while its check was under way. The job moved or retired, the crane answered `done`, and no contradiction showed.
- **Cause.** A host that had lost its subject dropped the finding, since "the next holder asks again". Nobody checks a settled commitment. A finding was also dropped if its commitment had left doubt, or was settled by anything but a ruling.
- **Fix.** From format 6, a finding that no step of its host saves goes to the inbox as a `Checked` report, and `commitment.OnReport` judges it for holders, shards and tombstones. It may contradict any settlement. Outside a doubt it fulfils, or cancels if a chosen key is closed.
- **Its kin.** A table of each sort of evidence, by each route and in each state, then showed two more losses: a finding in a tractor's rejected step, and a closed key that `WORKING` had overtaken. The shard now takes the first out of the step, and the second cancels if the key was chosen.
- **Before the finish** work that was found done goes as its call's answer, which every format takes, and so has the basis `REPORT`. A closed key is still dropped then.
- **What failed.** That also settled doubts, with a false basis and the check's body as the answer, as a model's check of clients' records found. It is now done only for a settled commitment: `edge.TestBeforeTheFinishAFindingPassesForAnAnswerOnlyAgainstARuling`.
- **Not taken.** A first draft also gave a fresh key outside a doubt. Word of work may have overtaken such a finding, and a fresh key would then repeat the work.
- **Cost.** One command for each such finding, and a step if it is news. An older tractor is not given it, so it waits for the next holder.
- **Tests.** `edge.TestACheckThatDisprovesARulingShowsAfterAMove`, and `edge.TestNoEvidenceIsLostByAnyRoute`, which runs whole with the tag `long`.
