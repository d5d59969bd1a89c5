# A few slow destinations hid the queue of others

- **Found by** a model's test run on real processes. It came with [our own fix](a-crowd-of-slow-destinations-held-up-others.md).
- **How it showed.** 45 cranes each took 6 s. A burst to 800 other destinations then overran their gateway, and about 920 of 1,600 calls went in doubt.
- **Cause.** The cranes' calls began among few, so their time became the whole target's natural time. A wait of 5 s in the gateway then widened the window.
- **Fix.** That time is forgotten once prompt answers, given while destinations wait, lead by 12. A slow answer takes 2 off the lead. On real processes none is now in doubt, and the longest call takes 5.5 s.

| Lead, on fake time | Longest call, at 40, 20 and 13 calls a second | Seeds of 8 in which destinations of 1 to 8 s fell behind |
| --- | --- | --- |
| None | 14, 22 and 47 s | 0 |
| 8 | 5, 7 and 9.6 s | 1 |
| 12 | 5, 7 and 49 s | 0 |
| 16 | 5, 17 and 49 s | 0 |

- **Cost.** After a prompt burst, slow destinations may be throttled until some of their calls again begin among few.
- **A slower gateway** gave each host under 12 prompt answers, so one of 13 calls a second was still overrun, in 80 runs of 80 on fake time. An answer within a tenth of the timeout now counts twice, which left 23. Counting it four times left 25.
  A trace showed the rest: other hosts' calls filled a second of the queue, and a host took that silence for a hang and added 32 calls. In a line that has had a prompt crowd, a silence must now outlast half of the last answer's time. That left 2 of 240, at 12 s. Destinations that hang in such a line hold up the others for up to 4 s longer.
- **What stays.** At about 10 calls a second, three hosts' first 32 calls alone take the whole timeout. Version 5 overruns all of these gateways, by a minute.
- **Test.** `executor.TestDestinationsThatAreSlowByNatureHideNoQueueOfOthers`, `executor.TestDestinationsThatAreSlowByNatureHideNoQueueAtASlowGateway`, `executor.TestAStretchOfOtherHostsCallsInAGatewayIsNoStall`.
