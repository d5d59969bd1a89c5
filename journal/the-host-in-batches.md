# The host in batches

**Problem.** A kept commitment cost about 94 µs over three servers. The host and the gateway had 23% of a profile, and the collector 7% more.
Requests came and left in batches, but each commitment then went by itself: three system calls for the clock, a closure to bring its outcome back, five short slices,
the subject's whole `duties`, and for its caller a timer and the stream's lock. A throw-away host that knew no slots, repeats, hung code or refused steps saved 9 to 12 µs.

**What each step gave.** `BenchmarkKeptCommitment` is the host's part alone. The machine was busy, and the same build took from 15 to 25 µs. So the builds shared one core
at the same time, and their CPU time was compared. There were three such rounds. A dash is a run that gave no figure. The likely cause is the benchmark's site, which answers no read:
a commitment opened just before a sweep could not be listened for. Now it can, and 18 later runs all ended.

| Step | µs, each round | By itself | Allocations |
| --- | --- | --- | --- |
| Before | 26.6, –, 21.9 | | 60 |
| One reading of the clock for a proposal's leases, and one as it lands | 25.8, 24.1, – | 3% | 60 |
| Attempts on lists, mailed back, and started together; no `duties` for a call that goes well | 24.3, –, 19.8 | 6% | 52 |
| Waits share a timer, and receipts leave together | 23.7, –, – | 2% | 48 |
| Fewer copies in a draft | 22.7, 19.0, 18.3 | 4% | 40 |

| Later, means of six rounds | µs | Allocations; KB |
| --- | --- | --- |
| As above | 19.4 | 35; 4.5 |
| An outcome's memory fetched ahead; its report in one piece | 19.3 | 34; 4.5 |
| Flights in their requests and attempts, not pooled | 19.2 | 34; 4.9 |

The counts include the weighing of states, of which a slower run has more for each commitment.

`tessel bench --local --server-cores 1 --concurrency 4096 --warmup 2s --duration 8s`, in turn, with only these changes between the builds. No answer was wrong.

| µs over three servers | Before | After |
| --- | --- | --- |
| `--action process` | 93, 91, 95 | 105, 88, 87 |
| `--action http` | 179, 167, 173 | 156, 163, 163 |
| The same, with only the first table's steps | | 135, 170, 160 |
| Plain steps, as the machine grew busier | 37, 38, 44 | 28, 35, 42 |

So a commitment gained about 5 µs, half of the bound, and one run of three shows none.

**Two records, not one.** The plan was one record from a request's arrival to its settlement. But a request opens any number of commitments, and a commitment with a key, a wait or a retry is
released by a step that has no request. An attempt is also twice a request's size, which each plain step would pay. So a request and an attempt are a record each, with the flight of its step.

**The wait stays in the gateway.** The host could hold the receipt until the settlement, and need no list of listeners, which takes about 0.5 µs. But dispatch would take a slow action for a lost request,
and the wait would need a second home for moves.

**Wrong guesses.**

- That the four turns were the cost. Taking and ending them is under 1% of the profile. They are the four stages, and what is done in them counts.
- That pooled flights would be warm. With thousands in flight, one had left the cache before its next use. "Move an attempt from stage to stage without allocating" has the pool.
- That fetching more ahead would pay as it did for requests. The misses moved.

**The HTTP call** took 38 µs. Nearly each began a goroutine, and growing its stack was 1.7% of the profile. Joining and leaving the host's context was 0.7%. Goroutines now rest for up to a second
between calls, and a connection watches the context once. That is about 4 µs by the profile, and below the noise of the runs above.
Of the rest, 9 µs is the write, with the loopback's delivery, and 4 the reads. Two more system calls take 2.5, and prove that the connection was open and that the request arrived.
Dialling takes 4 when bursts are over 250 ms apart, and parsing the reply 3.

**The roofline.** The host and gateway now take about 19 µs on the busy machine. What cannot go is about 4: two hashes, two entries and commands to encode, the handler, one fresh reading
of the clock before the call, and the stream. Allocation is 3, waiting for fetched memory 1, and the clock, maps, write barriers and copies under 1 each. No other function has over 0.25 µs.
More would take entries drafted straight into bytes, with no messages in between, which changes what handlers and the package of transitions are given.
About 15% of outcomes could also share an entry with another, but a handler that hangs must still be blamed on its own commitment.
The Go client and the load take about 5 µs of their own process, spread as thinly, and were left alone.
