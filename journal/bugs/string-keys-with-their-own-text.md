# A snapshot changed string keys that have their own text

**Found by** a model's reading of the code, and shown by the test below.

**Cause.** `encoding/json` writes a map key of a string type as it is, without its `MarshalText`, and yet reads it with `UnmarshalText`. So the key could come back as another.
The check that a snapshot fits its type then passed it over at every load. That check is not made before an `Upgrade`, which got the wrong keys.

**Fix.** Such a key gets a patch. If it cannot be read, or is read as another key of the map, the state gets no snapshot.

**Cost.** Each such key is read back once for each snapshot.

**Test.** `exactjson.TestAStringKeyWithItsOwnTextComesBackOrIsNotStored`.
