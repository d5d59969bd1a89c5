# A test lost a segment that it did not read

- **Found by** the long tests. `node.TestASegmentThatIsLostEverywhereIsReportedAndStopsNoStep` failed 8 runs of 60.
- **Cause.** It removed the largest segment, and demanded that a read be refused. That was usually an early one. In three of four failures that I traced it was a late one, which its reads did not need. In the fourth I infer that a server still had the file open.
- **Fix.** It removes the largest of the early ones, and waits for open files to be closed. Its assertions are unchanged.
