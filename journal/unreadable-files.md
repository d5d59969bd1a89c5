# Files that a server cannot read

## Problem

A bad sector, or a checksum that btrfs or ZFS finds wrong, reaches a process as `EIO` and not as wrong bytes. A server took every error
of the operating system for a broken machine. With one unreadable log segment or table it failed five starts in five, and set nothing aside.

## Choice

Taking every `EIO` for damage would have been one line, but a failed write or flush gives the same error, and must end the process.
Pebble's errors do not say which call failed. So `disk.FS` marks the errors of opens, reads and listings, and the store and the log take
a marked error for damage. A disk that fails every read still stops the server, at the fourth folder set aside.

## Flipped bits

Two formats are read before any checksum, and there one bit could pass for a later release, which is refused and never set aside.

- In `identity.json` a format that is one bit from a known one is now damage, if the checksum is right under the known one.
- Any error of Pebble's that named a "format major version" counted as a later release. Its `OPTIONS` file has no checksum, and gives such an
  error too. Now only the error about its marker file counts.

One run flipped a bit in each of the first and last 64 bytes of ten kinds of file, and in every byte of `OPTIONS`. Every start succeeded. It took
26 s, so the suite keeps 14 bytes at each end, and the versions in `OPTIONS`.
