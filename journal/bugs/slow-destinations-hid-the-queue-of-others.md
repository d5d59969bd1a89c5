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
- **A slower gateway** gave each host under 12 prompt answers, so one of 13 to 17 calls a second was still overrun. An answer within a tenth of the timeout now counts twice. Of 24 runs on fake time in which three hosts' burst followed slow calls by 1 or 4 s, 20 were overrun before, and 4 after. Version 5 is in all.
- **What stays.** At 14 calls a second or fewer, three hosts' first 32 calls take most of the timeout. About one burst in 24 is then overrun with no slow calls at all, probably since [one host's calls stand behind the others'](a-crowd-of-slow-destinations-held-up-others.md). At 10 a second, every one is.
- **Test.** `executor.TestDestinationsThatAreSlowByNatureHideNoQueueOfOthers`, `executor.TestDestinationsThatAreSlowByNatureHideNoQueueAtASlowGateway`.
