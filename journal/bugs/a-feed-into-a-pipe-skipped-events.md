# A feed into a pipe skipped events

`tessel feed --cursor-file C | loader` moved the cursor once the kernel had a page. A loader that took 20 of 100 events and ended never got the other 80.

| Option | Result |
| --- | --- |
| Move the cursor once the pipe has drained past the page | It mends only a reader with no buffer. Python's reads 8 KiB ahead and Node's 64 KiB, so the usual loader would lose as much as before, and the fault would look fixed. |
| Stay a fixed distance behind | A guess at the reader's buffers. |
| **Refuse a pipe, and let the reader say when a page is done** | Chosen. `--exec` runs a command for each page, and its exit code is the acknowledgement. |

It costs a process for each page, and breaks scripts that captured the output of a feed with a cursor, though the manual showed none. A file is still flushed before its cursor moves.

**Test.** `test.TestAFeedSkipsNothingThatItsReaderHasNotDealtWith`.
