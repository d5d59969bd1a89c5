# One command, given on several survivors at once, halted some of them

**Found by** a model's test run on real processes, as a regression of [the list of abandonments](a-second-abandonment-lost-to-the-first.md).

**How it showed.** `server abandon s0 s1 --yes` went to three survivors together. One or two halted as "given up", with the only copies of some shards. Once, two commands forced the same groups on different servers.

**Cause.** Nothing ordered two commands. Each won the survey on some replicas, forced those, and began a list of its own.

**Fix.** A command first takes the turn of every server that it hears, in the order of their names. The others are refused. A server obeys only the command that has its turn, and keeps that until it has answered.

**Cost.** A command is refused while another runs, a dry run too, and for up to 20 s if that one's server died. Survivors that do not hear each other can still each be forced.

**Test.** `node.TestOneOfSeveralAbandonmentsAtOnceGoesAhead`.
