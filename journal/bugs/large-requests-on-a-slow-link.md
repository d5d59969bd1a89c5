# A large request never got through a slow link

- **Found by** a model's reading, and shown by a model's test runs on real processes.
- **How it showed.** At 60 KB/s, a request of 1 MB ended `unknown`, whether the slow link was the client's, a worker's or another site's. `journal verify` of 1.1 MB failed at the default `--timeout`.
- **Cause.** Four timers measured total time: a server's 5 s for a host, the client's 3 s before it resends, `--timeout`, and the 10 s that one hop may take.
- **Fix.**
  - Each end of a link notices when it has waited 200 ms for the rest of a frame, and says so in its heartbeats. The 5 s start again while either does. A leader that takes a request on for another site passes the word back.
  - A read's timeout starts again while a large answer arrives. Only the attempt that is under way may overrun, or other calls' answers would keep a refused read going.
  - A hop's age must stay a bound on total time, since it keeps a request from running long after its caller has gone. It grows by 1 s for each 50 KB of data. The client's patience and the default deadlines grow by twice that, since a worker's step crosses the link again.
  - An HTTP answer had 30 s in all, so a large page was cut off. Each 64 KiB now has that long.
  - An idle link's reading of the clock is old, so the first request on it is refused as stale and sent again. A large one now sends an empty one ahead.
- **Cost.** One more round trip for each hop of a request of 50 KB or more. One of 1 MiB may be 30 s old after a hop, unless its `queue_seconds` is less. The three requests now take 17, 34 and 17 s.
- **Tests.** `dispatch.TestTheLargestRequestAndReplyCrossASlowLinkOnce`, `dispatch.TestOnceARequestHasCrossedASlowLinkItsHostHasTheUsualTime`, `dispatch.TestAnotherSiteWaitsForASlowLinkBeyondTheLeader`, `client.TestTheLargestRequestCrossesASlowLinkOnce`, `gateway.TestAnHTTPAnswerIsCutOffOnlyIfItsReaderStops`, `client.TestALargePageCrossesASlowLinkOnce`, `client.TestOtherCallsAnswersDoNotKeepARefusedReadGoing`.

**Left, from reading.** Large requests that share a slow link can outlast their hop and cross again. A large reply to a small request needs a deadline that is long enough for it.
