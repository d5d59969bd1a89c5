# A pending ruling lapsed, or cancelled reported work, with no alert

- **Found by** a model's reading of the code. Tests of a whole site in memory showed both.
- **How it showed.** An operator cancelled a silent drive while its tractor was in a lane. If the vehicle had said `DONE` on board, the ruling vanished. If it had said `WORKING`, the ruling cancelled the drive. The status showed neither.
- **Cause.** A holder takes a ruling on a settled commitment for no news, and cannot tell what the site knew when it took one.
- **Fix.** From format 6 the shard looks for a waiting ruling as it saves a settlement or word of work, and gives the commitment a `contradiction`. That works for older tractors too. Evidence of another ending replaces it, and warns anew.
- **Not taken.** The shard could withdraw the ruling at the `WORKING`. But the tractor may have fetched it, and a step that takes a missing item is rejected. An acknowledged ruling is also promised to be applied.
- **Cost.** One more lookup when such a step finds items in the inbox. The contradiction is in no journal, and its commitment is never shed.
- **Tests.** `edge.TestAPendingRulingThatATractorSettledOtherwiseShows`, `edge.TestARulingThatCancelsWorkReportedOnBoardShows`, `edge.TestARulingThatATractorAppliesToSilentWorkRaisesNoWarning`.
