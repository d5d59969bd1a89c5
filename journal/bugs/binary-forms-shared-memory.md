# A binary payload shared memory with the state

**Found by** a model's test run on real processes.

**How it showed.** A handler owed part of its state, as a type whose `MarshalBinary` returns its own bytes. A later event changed them. The journal had `ABCD`, and the outside system got `AB-D`.

**Cause.** The codec kept the slice that the application gave it.

**Fix.** It copies what `MarshalBinary` returns. It also gives `UnmarshalBinary` a copy, since a decoder that keeps its input let `apply` write into an entry.

**Cost.** One copy each way, for binary forms only.

**Test.** `TestABinaryFormSharesNoMemoryWithTheState`.
