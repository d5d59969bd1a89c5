# A test expected a request to run across a loss

`node.TestARoomThatRestartsWaitsForTheOneThatWentWithItAndSaysSo` abandons a room under load, and demanded that every request be saved. Once servers dated the requests that they send again, it failed in most runs: those under way at the abandonment ended `UNKNOWN`, as superseded.

The first guess was that the new rule for five servers had stopped the survivors from proving that nothing was lost. But version 6 marks the same shards as having lost steps. It then ran those requests all the same, though the lost room may have saved them. So the refusal is right, and the test had demanded the fault.

Its abandoned case now allows one such refusal for each subject, and no other. It goes on for five seconds more, and the journals must still hold exactly what was saved.
