# Idle followers polled all at once

- **Found by** a model's test run on real processes, once pages were built in turns.
- **How it showed.** 33,000 followers of 3,000 quiet subjects, on three servers of two cores. Servers were taken for silent 11 and 22 times in two runs of 24 s, and a few writes ended as `unknown`.
- **Cause.** Each idle follower polls once a second, at about 130 µs. Those that began together polled together, and heartbeats queued behind thousands of them.
- **Fix.** A server spaces the reads of followers that are new, found nothing or were refused: 8,192 a second for every two cores. One that has just had entries goes on at once.
- **Cost.** Past that many idle followers on a server, an entry can reach one up to a second later, and empty pages come up to two seconds apart.
- **Test.** `gateway.TestIdleFollowersThatBeginTogetherDoNotPollTogether`. In one run on real processes no server fell silent, no write failed, and the longest took 0.7 s.

The profile showed no one cause of the 130 µs. So many followers still take most of two cores; one poll for all of a shard's would end that.
