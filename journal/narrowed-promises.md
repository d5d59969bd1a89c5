# Promises that the manual had narrowed

A weaker promise is no fix. A model compared the promises and the pages on disks, backups, limits and security with those at 72dbc1e. These had become weaker.

| Change | Verdict |
| --- | --- |
| The page on disks no longer says that no case gives a wrong answer. | Disks that all go back cannot be noticed. A replica that differs under sound checksums could be, by asking two replicas for each read. That was not attempted, and is a known issue: `node.TestAReplicaThatDiffersGivesNoWrongAnswerBeforeItIsCompared`. |
| The page on backups no longer says that lesser losses lose nothing. | No system keeps a step whose two copies are both lost. The table of promises said so then too. |
| `SIGTERM` takes a few seconds with millions of subjects. | Restored, after measuring again with no change to the code: 0.50 to 0.61 s with 2 million subjects, and 0.43 to 0.45 s with 2,000, in three stops each with no load. Closing does visit each cached subject, which may be the difference. The manual also gives the 3.5 s of an earlier run under load on four cores, whose cause is not known. `node.TestAStopTakesNoLongerWithManySubjects` guards the rounds and pauses, but not the processor's time. |
| `SIGTERM` may leave doubts if a shard has no room. | A stop is bounded, and nothing can be saved meanwhile. |
| A final code may change when what it speaks of does. | A subject that is made must stop being `not_found`. A final refusal of a request under its id is as final as it was. |
| A client that reaches only a revoked server trusts it. | The page on security said so then too. It has nothing else to go by. |
| A cycle of messages can jam if it is fed from outside. | [Only dropping messages, or having no bound](bugs/subjects-that-answer-each-other-jammed.md), would end that. |
| Other content under an id is `unknown` while a tractor may have run either. A discard on a tractor is `pending`. A drain waits for shards that need its server. A chosen key needs a ruling after a restore. | Each replaces an answer that could be false. |
| A subject that is set aside costs a process for each later try. | That is the recorded cost of bringing back one that was wrongly blamed. |
