# One journal gave two states in two time zones

**Found by** a model's test run on real processes.

**How it showed.** An `apply` added five days to an event's time. A worker in Amsterdam and one in UTC ended an hour apart.

**Cause.** Go's decoders give a time the process's own zone if the offset matches, and otherwise a fixed one. Only the first follows summer time.

**Fix.** The one function that decodes events, payloads, commands, replies and states gives every such time a fixed zone: in map keys, in binary forms and in unexported fields too.
Each offset has one zone, so `==` gives the same after a replay and after a restore.

**Cost.** A walk over each decoded value whose type can hold a time. On a host outside UTC, an `apply` that did calendar arithmetic on an event's time now gives what a host in UTC always gave.

**Test.** `TestAnEventsTimesDoNotTakeTheHostsZone`.

**Not taken.** Setting `time.Local` to UTC in hosts would also cover an `apply` that calls `time.Unix`. But it changes the application's whole process, and misses `Kind.Load` in a client.
Such an `apply` reads the host's zone, which is not among its arguments.
