# The other interfaces, on fresh inputs

Their benchmarks sent one fixed event to evenly loaded subjects. `BenchmarkVehicles` sends each interface the same load of fresh JSON reports, of about 800 bytes,
so that they can be compared. [The figures](earlier-figures.md#other-interfaces) have a page of their own.

## JSON

A report cost 120 µs as JSON through the Go client, where a binary event of 200 bytes cost about 25, and reading one over HTTP cost 75. Every caller outside Go pays that, some twice.
Inline data was checked for UTF-8, for depth and for syntax, scanned again at each level, compacted, turned to base64, parsed as a string and decoded.

The codec now translates between JSON and a message's binary form, from a table made of its descriptor. Data is checked once, passed over once and copied.
Unusual values still go to protojson, one field at a time, so its rules and errors hold. Filling messages by reflection was the alternative, and was not built: it pays for each field that is unset.
The feed's own writer of common entries is gone. In one run each, its pages then caught up at 183,000 a second against 195,000. CloudEvents, which never used that writer, fell as much.

A test compares every message of the API with protojson, both ways. The old codec and the new also agreed on 344,000 fuzzed documents.

| Servers' µs for each report, three runs | Before | After |
| --- | --- | --- |
| Through the Go client | 146, 95, 137 | 68, 68, 99 |
| Read over HTTP | 54, 52, 80 | 21, 25, 23 |
| Sent over HTTP | 407, 387, 541 | 358, 629, 441 |

The machine's host withheld cores in the last run before and the last two after. Sending over HTTP gains little, since its cost is `net/http`, system calls and a forward for two requests in three.

## Timers

A burst of timers fired at 9,000 a second on an idle site. That is the [pace](callers-first.md) at work: saves slow down, so the backlog yields. But it yields to its own load too,
and a steady stream above the least rate then falls behind until waiting has raised that rate. By arithmetic, 10,000 a second would settle 29 s late.

Once the oldest timer is a second late, the leader now counts those that fell due in the last 100 ms, and fires as many more. A burst has none, so it is paced as before.
In a simulated site whose flushes turn slow under 6,000 timers a second, a subject had 87 of its 400 after 4 s; now each has about 300 or more, and is about 1.05 s late at most.
On a quiet real machine both builds keep up with 10,000 a second, so that shows no gain.

## Not mended

- A typed kind spends 45% of its servers' CPU in `encoding/json`: a command is decoded, and its event encoded and decoded again. Another library would read some values differently, and old journals must replay alike.
- Standbys decode each event twice more, which took a typed step from 140 to about 180 µs in these runs.
- Followers cost about 80 µs for each entry that each gets, as before.
- A message is four commands and a read of the inbox. Its profile is flat.
