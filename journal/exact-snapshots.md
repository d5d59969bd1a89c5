# A state that comes back as it was

## The problem

Snapshots are JSON. Six types passed `Define`, and the check that a restored state encodes to the same bytes, and then gave a handler another answer: a nil
`json.RawMessage`, a time as a map's key, a time in a named zone, a marshaler embedded two deep, a pointer to a nil slice, and a `big.Float`. Equal bytes
prove little, since what JSON drops is dropped both times.

Listing what else JSON drops gave more: bytes that are not UTF-8, an empty slice or a negative zero under `omitempty`, an empty `json.Number`, a four-byte
`net.IP`, the spaces in a `RawMessage`, the seconds of a zone's offset, and shared memory. The last matters most. `s.Current = &s.Jobs[3]` is ordinary Go,
and after a restore an event that wrote through `Current` no longer changed the job.

## Options

| option | result |
| --- | --- |
| Refuse these types | `time.Time` and every pointer would go. |
| Decode each snapshot, compare, and drop it if it differs | Safe, but a state with one local time would never have a snapshot, and its restores would grow without bound. It also adds a decode to each snapshot. Not built. |
| A binary encoding of our own | `Upgrade` reads an old snapshot by its JSON names, into a type with another Go name and layout, and every stored snapshot is JSON. Not built. |
| **JSON, and a line of patches** | Chosen. A state that loses nothing has the same bytes as before. |

Patches name places by JSON names, so they also apply to an `Upgrade`'s old type. Code from before this change fails to parse the second line, passes the
snapshot over and replays the journal, which is slow and right.

Snapshots that were stored earlier are taken as they are. Nothing shows whether one lost something, and passing them all over would replay every long journal.
The changelog says how to rebuild a kind that needs it. [That was later reversed.](bugs/earlier-snapshots.md)

Only one of the six is refused: a type with a promoted `MarshalJSON` says that it encodes itself, and reflection cannot tell that from a method of its own.
An `omitempty` map, which was refused, is now kept.

## Shared memory

The walk notes the memory that each pointer, slice and map refers to. Equal references are joined first, and then those that lie within another are pointed
into it. The order matters: otherwise a third reference can be joined to a copy that is replaced afterwards. A property test builds 2,000 tangles, writes
through each reference in turn, and compares what the whole looks like after each write.

## Cost

For a state of 2,000 small structs, half of them behind pointers in a map, on a busy machine:

| | time, over `json.Marshal`'s | allocations |
| --- | --- | --- |
| `json.Marshal` | 1 | 1,002 |
| With the walk | 3.7 | 9,055 |
| And no trail for values that hold only numbers and text | 3.0 | 4,047 |

A snapshot is taken only when the journal since the last one outweighs the state, so this is bounded by the bytes written. A type with its own binary form pays nothing.

## What failed

A pointer to a `RawMessage` that holds `null` came back as a pointer to nil. Making the pointer was not enough: the value must then be decoded from `null`.
