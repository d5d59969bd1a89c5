# A report that still waited was not called pending

**Open.** Found once in [the record](../the-record-of-version-7.md). A crane gave a tractor a `WORKING`, and a second later gave a server another. The tractor restarted and synced the first, and the server then answered the second without `pending`.
The tractor took that one 0.1 s after the work's silence had put it in doubt, which ended the doubt. Nothing was lost, and neither answer asks anything of the caller.

**Cause.** `commitment.Heard` takes any change of `report_by` for the effect of its own report. An acceptance does not say which report renewed it.

No fix was built:

| Option | Against |
| --- | --- |
| Compare the acceptance's `by` and `reason` too | One crane usually gives the same in each report, as this one did. |
| Wait until `report_by` is a span after the report came | It compares two hosts' clocks. With a host that is behind, every `WORKING` would wait out its time and be called pending. |
| Have the shard's answer say whether a renewal waits in the inbox | It is exact, and needs a new field between servers. |

**Test.** `edge.TestAReportOfWorkThatStillWaitsIsCalledPending` is expected to fail.
