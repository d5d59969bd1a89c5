# A worker passed for the dead server whose name it had

**Found by** a model's test run on real processes.

**How it showed.** A server lost its disk, and its machine went on as a worker under the same name. No server stood in for it, and its removal never ended.

**Cause.** Everything that asks whether a server is heard goes by its name.

**Fix.** A worker says in its hello that it is one, and a server refuses it under the name of a server that has not been removed. The worker logs why, and links once that server is removed.
Having the worker exit would not do: one that is restarted every few seconds would keep the server from ever being silent for long.

**Cost.** None.

**Test.** `node.TestAWorkerCannotPassForADeadServerOfTheSameName`.
