# A burst of large calls grew too old on a slow link

**Found by** a model's test run on real processes, against [the fix for small ones](a-burst-was-resent-on-a-slow-link.md).

**How it showed.** Of fourteen calls of 100 KB at 50 KB/s, only 5 requests were answered through a proxy that buffers, and 4 to 6 reports with or without one. Up to 2.5 MB was sent for 1.4.

**Cause.** The client sent all that the connection would take. A call may be on its way for 10 s and its own data's time, but it also waits for the data of the others. Reports share the link evenly, so all of them were late together.

**Fix.** A link has on its way only what it has been seen to carry in 4 s, and at least 200 KB. The rest waits in the client, where it does not age. A server says how many requests have arrived, since an answer may take long for other reasons. For a report of 4 KiB or more, the answer says so.

**What failed.** Giving each report the time that all the reports under way need: 8 and 11 of 14 were answered.

**Cost.** A link's first 200 KB wait for an answer or a heartbeat before more follow. Large reports that wait for a stopped shard can hold up other large reports for an attempt's time. Requests to a server of version 5 are not paced. None of this was timed.

**Test.** `client.TestABurstOfLargeCallsCrossesASlowLinkOnce`. Three of its four cases failed without the fix.
