# Catching up overran a tiny disk's reserve

- **Found by** a model's test run, and shown again on real processes. One disk of three was just full and fell behind, and then another server was killed.

| Disk | Reserve | Should be left | Least that was left |
| --- | --- | --- | --- |
| 2 GiB | 256 MiB | 128 MiB | 94 MiB |
| 512 MiB | 64 MiB | 32 MiB | 9 MiB |
| 256 MiB | 32 MiB | 16 MiB | none, and the ballast was deleted |

- **Harm.** No process ended, and each site was well again once it had room. Each figure is from one run on tmpfs.
- **Cause**, from reading. Room is measured every 100 ms, and [catching up](full-disk-blocked-repair.md) goes at full speed meanwhile. The log also grows by up to 16 MiB at a time, and the store writes the same entries later.
- **Weighed, and not built.** A fixed margin would keep such disks from catching up at all, which stops reads. Measuring more often would leave the other two causes.
- **Fix.** Half the reserve is now an allowance, which is charged before the write: twice an entry's size, or once a copy's. A measurement can only lower it, or add room that was freed.
  To refill it from each measurement would spend the store's half again before the store had written it.
- **Cost.** The store may need less than it is charged, and then a backlog that would have fitted waits for room.

| Disk | Reserve | Backlog | Least that was left, before | After |
| --- | --- | --- | --- | --- |
| 512 MiB | 64 MiB | 122 MiB | none, and the ballast was deleted | 44 MiB |
| 256 MiB | 32 MiB | 61 MiB | none, and the ballast was deleted | 22 MiB |

Each is one run on real processes and tmpfs, watched for 15 s after the kill.

- **Test.** `node.TestATinyDiskThatCatchesUpKeepsSomeOfItsReserve`, which failed without it.
