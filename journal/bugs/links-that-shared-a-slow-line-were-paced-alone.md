# Links that shared one slow line were paced as if each had its own

**Found by** a model's test run on real processes, which checked [the pacing](large-calls-outwaited-their-age-on-a-slow-link.md).

**How it showed.** Behind one line of 60 KB/s to three servers, about 140 of 200 requests of 10 KB ended `UNKNOWN`.

**Cause.** Each link had 200 KB on its way, and batches of 96 KiB. The first test had only one link in use.

**Fix.** A link's room is divided by the number of links, up to eight, and a batch takes at most half of it. With that alone, a third of the test's runs still resent over a tenth. So a request that has not arrived, on a link with 4 KiB on its way, gets 4 s more before it is resent.

**Not taken.** One room for the whole client: a frozen server's bytes would then hold up the others in a failover.

**Cost.** A server that sends but does not hear keeps such requests 4 s longer. One busy link of many has as little as 0.5 s of its line on its way. More than eight busy links on the slowest line can still resend.

**Test.** `client.TestABurstForSeveralServersCrossesOneSlowLineOnce` failed without the fix, with 153 unknown.
