# Each interface beside version 6

## Question

The rebuilt path was timed almost only through `tessel bench`: the kind `log`, the Go client and events of 200 bytes. Did the gain reach the other interfaces, and is any slower?

`BenchmarkVehicles` had most of them. `BenchmarkBlocks` adds a typed kind's commitments and large states, on servers and on workers, and was copied into version 6's tree.

## What it found

| Gap | Cause | Outcome |
| --- | --- | --- |
| Large states ran at a third of version 6's rate | The twin that guards a state from its handlers | [Fixed](bugs/a-large-state-was-three-times-slower.md) |
| Commitments on workers cost 9% more | Each wait for a settlement read the tables twice | [Fixed](what-a-key-costs.md#waiting-for-a-settlement-elsewhere) |
| HTTP and unary calls cost a tenth more, in runs of 3 s | Page faults: 12% of a profile, where version 6 had 8% | Longer runs show no clear gap. |
| Events of 16 KiB cost a tenth more, in runs of 4 s | Sealing was 17% of a profile, where version 6 had put it off and had 2% | Not changed. No long run was made, so it is not shown to be only that. |

## The table

Three runs each in turn, on a quiet machine of 32 cores. To fit, four sites ran at once on eight cores each, with their callers, so these are no peaks. The host withheld cores unevenly, and a difference under a fifth means little.

| Interface | Thousands a second | CPU each, µs | Version 6: thousands a second | µs |
| --- | --- | --- | --- | --- |
| The kind `log`, by the Go client | 49, 43, 53 | 74, 81, 68 | 45, 40, 38 | 84, 83, 76 |
| With TLS | 48, 42, 51 | 77, 84, 72 | 45, 40, 37 | 87, 86, 81 |
| By unary gRPC | 22, 20, 25 | 202, 213, 184 | 20, 18, 22 | 213, 221, 206 |
| With TLS | 22, 20, 24 | 206, 223, 192 | 20, 18, 21 | 219, 228, 209 |
| By HTTP/JSON | 17, 19, 24 | 281, 267, 211 | 21, 16, 21 | 235, 294, 234 |
| With TLS | 16, 17, 22 | 304, 303, 233 | 19, 15, 19 | 256, 326, 259 |
| With events of 32 KiB (`HTTPSend`) | 4.2, 4.9, 5.1 | 1,428, 1,234, 1,209 | 3.9, 3.4, 4.2 | 1,529, 1,578, 1,199 |
| Read by HTTP, in pages of 100 | 258, 300, 323 | 23, 20, 19 | 343, 262, 323 | 18, 23, 19 |
| A typed kind, on the servers | 37, 38, 46 | 170, 167, 140 | 39, 34, 41 | 157, 178, 151 |
| Its commitments | 26, 22, 27 | 238, 261, 216 | 24, 20, 18 | 279, 302, 281 |
| With keys | 25, 19, 22 | 239, 325, 266 | 19, 15, 16 | 313, 393, 359 |
| States of 250 KB | 24, 26, 34 | 282, 258, 196 | 30, 25, 33 | 219, 268, 196 |
| On two workers, whose CPU counts too | 33, 37, 42 | 189, 174, 152 | 29, 29, 43 | 216, 199, 133 |
| Their commitments | 21, 23, 28 | 318, 294, 242 | 23, 16, 20 | 291, 404, 336 |
| With keys | 11, 13, 15 | 618, 569, 476 | 12, 9.3, 11 | 611, 751, 618 |
| States of 250 KB | 23, 26, 30 | 299, 265, 228 | 25, 22, 36 | 269, 292, 177 |
| Passed on as a message | 17, 18, 21 | 432, 401, 352 | 17, 13, 19 | 415, 532, 376 |
| Set as a timer, and fired; 10,000 a second are offered | 8.9, 8.9, 9.0 | 585, 580, 560 | 8.1, 7.6, 8.9 | 603, 657, 547 |
| `tessel bench --size 16384`, on two cores a server | 6.3, 5.0, 5.6 | 586, 666, 601 | 7.0, 5.5, 4.7 | 520, 576, 548 |
| The same, with `--action http` | 4.2, 3.9, 4.5 | 946, 981, 898 | 4.7, 4.2, 4.8 | 804, 858, 827 |
| TypeScript, on three cores a server, from another run | 29, 43, 46 | 189, 155, 150 | 50, 49, 43 | 148, 146, 161 |
| Its commitments | 15, 20, 21 | 428, 366, 352 | 23, 22, 20 | 339, 342, 370 |
| With keys | 12, 16, 16 | 550, 468, 454 | 17, 17, 15 | 462, 450, 491 |

In TypeScript's first two rounds the host withheld 88 and 57 s of cores from this version, and 1 and 15 from version 6. Only the third was even, and there this version is 5 to 9% ahead.
The rows of large states are from before a twin was put off for longer, to spare [a failover](a-failover-after-another.md).

**The aim is missed: the main job's rise does not reach these.** Most gain up to a quarter. Large states, HTTP, its reads and TypeScript are level within the noise, and large events are behind.

## What stands in the way

- A typed kind decodes and encodes its command and its event with `encoding/json`, and a large state is encoded whole each time that it is measured. That was 22% of version 6's profile, and nothing here made it cheaper. A size that is estimated from a print would spare most of it.
- By HTTP, 36% of the servers' time is in `net/http` and the gateway's handlers, and each request is a batch of one in every later layer. No function has over 4%.
- A keyed commitment on a worker costs twice a plain one, since its grant goes through the inbox. Sending the grant to the worker would give it two entries too.
