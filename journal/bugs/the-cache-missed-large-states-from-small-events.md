# The cache missed large states that came from small events

- **Found by** a model's test run on real processes.
- **How it showed.** One small event built a state of 1 MiB. With `cache_mib: 64`, 1,023 idle subjects took each of three servers past 1.3 GiB.
- **Cause.** A state was measured only once its tail had 2 KiB. A state too large for a snapshot was never counted, and a commitment or timer counted only its encoded size.
- **Fix.** A state, and a standby, is measured after its first step and after a load that had no snapshot. It is measured again once its events have taken 100 µs and about as long as encoding it does, since nothing large is built in less. A state that is too large counts its size, and each commitment and timer 400 bytes more.
- **Cost.** One more encoding for each new subject on each of its three servers, and two readings of the clock for each step. Measuring by time can about double the time spent on events.
- **Test.** `host.TestALargeStateFromSmallEventsCountsAgainstTheCache`, `host.TestALargeStandbyFromASmallEventCountsAgainstTheCache`. On real processes 2,000 such subjects took 366 MiB.

Measuring at each power of two of steps was considered. It misses the third step, and has large states that began together encoded together.

A state still counts as twice its encoding. What the encoding leaves out, or a state that cannot be encoded at all, is not seen.
