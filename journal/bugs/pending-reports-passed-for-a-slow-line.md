# Reports that were answered as pending passed for a slow line

- **Found by** a model's test run on real processes. It came with the pacing of reports.
- **How it showed.** With five servers, a Go client sent 80 reports of 30 KB for a tractor in a lane. They went one a second on an idle link, and over half failed at their deadline.
- **Cause.** The client took the time until the answer for the time on the line. A server waits a second before it answers `pending`, so a link's share of the room could not grow.
- **Fix.** That second does not count.
- **Cost.** None. A holder that is slow but answers within the second still counts as the line.
- **Test.** `client.TestReportsThatAreAnsweredAsPendingDoNotPassForASlowLine`.
