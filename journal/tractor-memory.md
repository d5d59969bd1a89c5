# A tractor's memory

## Problem

A tractor must fit in 40 MiB, and should in 20. `tessel edge` took 42, and a simulated tractor 43 to 50. Three quarters of that were pages of the executable.

## What was measured

`BenchmarkTractorMemory` gives the peak resident memory through 6,000 steps offline and a sync, here in 15 s on 16 shared cores. Each figure is one run, in MiB.

| Program | Peak | Of which the executable |
| --- | --- | --- |
| An application with `edge`, before | 41.4 | 27.0 |
| The same without the server's packages, and with `GOGC=50`: `tessel-edge` | 31.4 | 21.4 |
| The same without cgo, and with `-tags grpcnotrace` | 26.8 | 16.5 |
| `tessel edge` | 42.2 | 32.2 |
| The same without cgo, and with the tag | 36.7 | 26.4 |

- **How the file was written moves the figure by up to 7 MiB.** One build of `tessel` had 32 MiB of its pages resident as the linker left it, and 25 after `cp`.
  Writing a copy in 16 MiB blocks gave the higher figure, presumably since Linux then caches and maps larger pieces. The first measurements missed that, and said 33 MiB. The table has the worse case.
- **gRPC's tracing keeps every method.** It reaches `text/template`, which calls methods by name, so the linker can drop no exported one. Only a build tag removes it.
- **Work at start-up is not the cause.** No package's `init` allocated over 165 KB. The live heap is 2 to 3 MB, and the rest of the process's own 10 MiB is Go's runtime and room for garbage.

## Not done

| Option | Why not |
| --- | --- |
| A file interface of our own, in place of Pebble's `vfs` | `vfs` brings an error library, a second protobuf runtime and a crash reporter, with about 0.8 MB of machine code. Every user of a disk would change, and 20 MiB would still be out of reach. |
| Unmap the executable's pages after the start | It would lower the figure and free nothing, since they stay in the page cache. |
| No on-board gRPC, HTTP or TLS | That is what 20 MiB would probably take. They are the tractor's API. |

## Version 7 beside version 6

`tessel-edge` as released, through 40,000 steps in 20 s and a sync, in three runs each in turn. It shared one core with three servers of version 7. The figures are in MiB.

| | Version 6 | Version 7 |
| --- | --- | --- |
| Peak | 32.5, 33.5, 32.0 | 39.8, 38.0, 38.7 |
| The executable, at the end | 18.4, 18.3, 18.1 | 20.7, 20.4, 20.4 |
| Its own memory, at the end | 13.4, 13.4, 12.0 | 16.0, 13.7, 15.5 |

**The peak is 6 MiB higher.** The executable's file grew from 33 to 37 MB, which explains 2 of those. The other 4 were not traced.
