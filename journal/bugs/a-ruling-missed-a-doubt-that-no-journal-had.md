# A ruling landed on a second doubt, since no journal had the first

- **Found by** a model's test runs on real processes. The site showed a silent drive in doubt while its tractor was in a lane. A `WORKING` on board ended that doubt, and a ruling with no `report_by` then cancelled the drive in the next.
- **Cause.** The gateway looked for the earlier doubt in the journal. Only the shard's row had shown it.
- **Fix.** From format 6 the row remembers that word of work has ended such a doubt, and the gateway refuses the ruling.
- **Cost.** Three bytes in such a row.
- **Tests.** `edge.TestAnUnnamedRulingIsRefusedThoughOnlyTheShardKnewOfTheFirstDoubt`.
