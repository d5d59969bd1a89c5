# A tractor whose upload was refused showed nowhere at its site

**Found by** a model's test run on real processes. A tractor sent a message offline, and then got a credential that did not allow it. It renewed its lease and saved nothing, while the status said that all was well.

**Cause.** Only the tractor logged the refusal.

**Fix.** The server that has the link notes refusals which go on for 5 s, and the status names the tractor and the reason. That covers tractors of earlier versions too.

**Cost.** None that shows.

**Test.** `edge.TestAnUploadThatIsRefusedWholeIsKeptAndSentAgain`.
