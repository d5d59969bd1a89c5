# Three formats at once

## Problem

Fixes that change a shard's verdicts need format 6. Version 5 was written for two formats, "the last" and "this one", and a site that never finished that upgrade is still at 4.
Raising the two numbers would have let such a site write format 5 unasked. It would also have changed a verdict of format 5: which inbox items are put behind the rest when an old tractor is upgraded went by the program's version.

## Options

They were weighed on paper.

| Option | Verdict |
| --- | --- |
| Demand the finish of 5 first | A restore of an older backup gives a site at 4 anyway, and the finish cannot be undone. |
| Keep format 4, but link only to version 5 | It saves little code, since tractors of version 4 must be served. Those sites would restart twice, and run version 5's known losses between. |
| Link to 4 and 5, and go by the format in question | Chosen. |

## Design

There is a screen for each format, for the log and for hosts. A refusal names the version that brought the feature. One finish takes a site from 4 or 5 to 6.
A finish to 5 that version 5 decided is carried through by version 6, and goes no further. A server of version 5 calls a site at format 5 finished, so the command no longer takes an older server's word.

## Cost

The tests of an upgrade run for both releases, so they take twice as long. Version 5's disks, spool, archive, backup and verdicts were recorded before anything changed.
