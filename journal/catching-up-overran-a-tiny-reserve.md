# Catching up overran a tiny disk's reserve

Not fixed.

- **Found by** a model's test run, and shown again on real processes. One disk of three was just full and fell behind, and then another server was killed.

| Disk | Reserve | Should be left | Least that was left |
| --- | --- | --- | --- |
| 2 GiB | 256 MiB | 128 MiB | 94 MiB |
| 512 MiB | 64 MiB | 32 MiB | 9 MiB |
| 256 MiB | 32 MiB | 16 MiB | none, and the ballast was deleted |

- **Harm.** No process ended, and each site was well again once it had room. Each figure is from one run on tmpfs.
- **Cause**, from reading. Room is measured every 100 ms, and [catching up](full-disk-blocked-repair.md) goes at full speed meanwhile. The log also grows by up to 16 MiB at a time, and the store writes the same entries later.
- **Weighed, and not built.** A fixed margin would keep such disks from catching up at all, which stops reads. Measuring more often would leave the other two causes.
- **Test.** `node.TestATinyDiskThatCatchesUpKeepsSomeOfItsReserve`, which is expected to fail.
