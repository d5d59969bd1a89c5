# On a very slow link a tractor began its upload again without end

- **Found by** a reading of the code, and shown by a model's test run on real processes.
- **How it showed.** At 500 bytes a second, two steps of 10 KB were not saved in 150 s, over some 75 connections.
- **Cause.** The tractor hung up after 2 s of silence, which is less than one packet took. Its patience grew only when a link spoke again.
- **Fix.** From the third link in a row that falls silent with a call open, it waits 3.75, 7.5 and then 15 s longer. A lost network accounts for two, so a lane changes nothing. Five prompt seconds end the slack. A server counts a frame that trickles in as word from the tractor, so its lease does not lapse meanwhile.
- **What failed.** Patience alone. Each earlier session had left a copy of the upload in its link, and those went first. The links are now dialled anew whenever the slack grows.
- **Cost.** After three quick breaks, a tractor can take up to 15 s longer to leave a dead server.
- **Test.** `edge.TestStepsCrossALinkOnWhichAPacketTakesSeconds`.
