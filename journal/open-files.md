# The limit of open files

## The problem

Under a limit of 1,024, a crowd of 1,100 idle callers at each server took every descriptor. The log could not open its next segment, and
a majority of the servers ended. The documented 8,192 connections had assumed the systemd unit's limit.

## What uses descriptors

Capping the API's connections would have mended that one case. Reading every use found four more with no tie to the limit:

| Use | How many before |
| --- | --- |
| The peer port | 8,192, and one more for each that it relays |
| The log | One for each segment: 32 in a budget, and over 64 budgets while it waits for a copy |
| Tapes and tables | One for each GiB of history that was ever read, and 1,000 in Pebble's cache |
| Actions | 1,024 calls and 64 checks for each action |

## Options

| Option | Outcome |
| --- | --- |
| Wait and retry on `EMFILE` | Not built. Idle callers keep their descriptors, so the log would wait for ever. |
| One counter for the process | Not built. Whoever came first would still take all of it. |
| A share for each use | Chosen. |
| A cache in each of the log, the tapes and Pebble | Not built. It is the same logic three times, and Pebble opens a second descriptor to read ahead, outside its cache. |
| One cache under the data folder's file system | Chosen. A file keeps its descriptor from a write until its flush, since only that descriptor is sure to hear of a failure. |
| Have a call wait for a descriptor when it dials | Not built. The wait would use up its timeout and put it in doubt, and applications' own performers would not be covered. |
| Give each action fewer slots | Chosen. A commitment that waits for one is open and unreleased. |

`test.TestServersGoOnSavingUnderALowLimitOfOpenFiles` has a limit of 512, 2,000 calls to a target that does not answer, and crowds at both
ports. It took 8 s. With only the actions' share taken out, a write got no answer in a minute.

A server at its limit used to close a new connection unread, and so failed its health probes too. It now lets 32 more in, which may
probe, or hear `overloaded`.
