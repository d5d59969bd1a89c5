# Costly requests for many subjects end as `unknown`

**Still open.** Found by a model's test run on real processes.

**How it shows.** 300 appends at once, each of 75,000 events and for a subject of its own, on three servers of two cores: 174 were saved and 126 were `unknown`, all within 8 s.
A server peaked at 1.4 GiB, none fell silent, and another subject's request waited 3 s. That was one run on a busy machine.

**Cause, by reading.** A host cannot tell a handler that computes from one that sleeps. It starts up to 256 at once, so that sleepers hold up nobody. On two cores they then all end late together,
after their server has stopped waiting, and a request whose handler has begun cannot be refused.

**Not built.** A bound on the bytes that are in handlers at once would let a few hung handlers shut out every large request, and would miss small requests that cost much.
A fix needs the host to measure its use of the cores, start no more handlers while they are full, and refuse what then waits.

**Test.** `host.TestMoreCostlyRequestsThanTheCoresCanRunAreRefusedInTime`, which is expected to fail.
