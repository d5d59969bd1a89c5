# Two open bugs after a loss

Both are fixed.

## A returned reply is lost

My first guess was that this is what a loss may take from any message. It is not: the test loses a plain message beside the return, and that one comes again.
The first note on this named the asker's shard. For a reply it is the replier's that counts. An asker that loses a refusal only waits for its timeout.

The design written here was a row for each returned reply. That alone would have made false returns. [The bug's file](bugs/a-returned-reply-was-lost.md) has the options and the fix.

## Stopped work stays open

The design written here was a doubt, and it was built. [The bug's file](bugs/stopped-work-stayed-open.md) has the options.
