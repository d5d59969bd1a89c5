# A new kernel made a folder a copy

A folder's origin was its log's birth time, or its inode where there is none, and the two were compared as text. Whether a file system gives birth times depends on the kernel too.
So servers that came back from a power cut on a newer kernel could all take their own folders for copies, and the site would wait for an operator. I found it by reading.

An origin now has both. Birth times are compared if both sides have one, and otherwise inodes. To pass over origins of unlike sorts would have missed a real copy to another file system.

**Left.** A file system that has no birth times and numbers its inodes anew at each mount shows a copy at each reboot. To trust no inode there would hide real copies, so the manual names it.

**Test.** `datadir.TestAFolderIsACopyOnlyByWhatBothOriginsHave`.
