# A lone witness tied a shard to one room

**Found** by CI, in a seeded day, and then shown on real processes. A fifth server joined beside a drained one, and became the only witness. Saves then needed three of four servers, two of them in one room.

**Cause.** No drained server was taken on as a witness.

**Fix.** On a site with rooms, one that runs and has met the group joins a lone witness.

**Cost.** A drained server may be given that work. If it is switched off, the shard depends on the room again, and `rooms status` says so.

**Test.** `placement.TestWitnessesInRooms`.
