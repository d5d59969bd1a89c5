# Files that a server cannot read

## Problem

A bad sector, or a checksum that btrfs or ZFS finds wrong, reaches a process as `EIO` and not as wrong bytes. A server took every error
of the operating system for a broken machine. With one unreadable log segment or table it failed five starts in five, and set nothing aside.

## Choice

Taking every `EIO` for damage would have been one line, but a failed write or flush gives the same error, and must end the process.
Pebble's errors do not say which call failed. So `disk.FS` marks the errors of opens, reads and listings, and the store and the log take
a marked error for damage. A disk that fails every read still stops the server, at the fourth folder set aside.

## Flipped bits

The format in `identity.json` is read before its checksum, so one bit could pass for a later release, which is refused and never set aside.
Now a format that is one bit from a known one is damage, if the checksum is right under the known one.

I expected the same of Pebble's `OPTIONS` file, which has a format and no checksum, and narrowed the errors that count as a later release to the
one about an unknown format. The test passes without that change, since `Open` does not parse that field. It stays, because Pebble's other errors that name a
format are about older ones, which no release wrote.

One run flipped a bit in each of the first and last 64 bytes of ten kinds of file, and in every byte of `OPTIONS`. Every start succeeded. It took
26 s, so the suite keeps 14 bytes at each end, and the versions in `OPTIONS`.
