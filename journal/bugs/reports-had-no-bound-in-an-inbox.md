# Reports had no bound in an inbox

- **Found by** a model's test run, once: 200 MB of them waited for one subject.
- **Cause.** An inbox holds one report on each topic, which was taken for a bound. But each commitment has its own topics, and each report may have 1 MiB of data.
- **Fix.** From format 6, reports with over 4 KiB of data share 16 MiB, beyond which they get `inbox_full`. A repeat of one that waits passes, and so does whatever a tractor has acknowledged.
- **Not taken.** Counting them with requests would let a backlog of requests refuse a report, and so put work in doubt.
- **Cost.** One more row is written for each large report. One that is refused for longer than its span leaves its work in doubt until it gets through.
- **Tests.** `shard.TestLargeReportsHaveBoundedRoomInAnInbox`.
