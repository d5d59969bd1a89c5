# Segments counted that could not be read

**Found by** a model's reading of the code. None of these was shown on real processes.

| Fault | Fix | Test, which failed without it |
| --- | --- | --- |
| A copy that could not be opened for its permissions counted as sound, and was never mended. | It counts as missing. It is not renamed as damaged, since every server may have the same mistake. A repair that finds no other copy tries the file again. | `segment.TestACopyThatMayNotBeOpenedDoesNotCountUntilItMay` |
| A server was safe to stop if the others lacked no more segments than it did, though they lacked other ones. | Reports have 64 bits, of which each missing segment sets three. | `controller.TestAServerThatLacksOtherSegmentsIsNotSafeToStop` |
| A server was safe to stop though only it and a failing archive had some segments. | The same, for archived segments, while the archive fails or is unconfirmed. | `controller.TestAnArchiveThatFailsStandsInForNoServer` |
| The archiver kept its survey after a copy brought another history of the same length. | It compares the last segment too. | `archiver.TestASurveyTakesNothingFromAnotherHistorys` |

**Cost.** A stop may wait for a repair that it did not wait for.

**Left.** The bits fill up once a server lacks some dozens of a shard's segments. The counts then decide, as before.
