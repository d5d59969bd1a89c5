# tesseltest passed an encoder that loses sharing and zones

**Found by** a model's test run on real processes.

**How it showed.** A state stored by gob passed its tests. On a site, a restart turned 400 moves into 255, since a pointer no longer led into the slice.

**Cause.** The comparison followed pointers without noting what they shared, compared times by `Equal`, and took nil for empty.

**Fix.** States are also compared by their zones, their nil maps and slices, and which places share memory. Unexported fields of other packages' types are left out of that, since a decimal type may share what it never changes.

**Cost.** A test of a kind with such an encoder now fails.

**Test.** `TestASnapshotThatOnlyLooksEqualFailsTheTest`.
