# A snapshot emptied the room past a slice's length

**Found by** a model's test run on real processes.

**How it showed.** Events undid a route's last stop with `s[:len(s)-1]`, and redid it with `s[:len(s)+1]`. With a snapshot between the two, the next host sent the tractor to an empty stop.

**Cause.** A snapshot kept a slice's capacity, and filled it with zeros.

**Fix.** Each run of elements there that is not zero, and that nothing else refers to, is stored as a slice of its own. The patches for shared memory then move it into place.

**What failed, or was not taken.** Refusing the snapshot would be simpler, but every stack that was ever popped would lose its snapshots.

**Cost.** Such elements add to a snapshot's size, and one that partly overlaps a live slice now prevents the snapshot. Version 5 passes over a snapshot that has any, and replays.
Snapshots that version 5 took have lost them, which cannot be told. An application that lengthens slices so should raise its kind's version.

**Tests.** `exactjson.TestASliceIsLengthenedOverWhatItHeld`, over 300 seeded histories.
