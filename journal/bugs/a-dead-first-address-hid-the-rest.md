# A dead first address hid the rest

Go dials a name's addresses of one family in turn. With the first machine off, the client gave up after 3 s and began again at the first, for ever. Links between servers, tractors' links and calls to targets use the same dialler.

A timeout on `net.Dialer` is one line, but it gives each address at least 2 s. Two dead addresses would still outlast the 3 s, and one would cost 2 s at each dial. Shuffling the addresses ends the hang, but leaves each dial to chance. So the attempts now start 250 ms apart, or at once after a refusal, and the first connection wins. A literal address costs one more goroutine for each dial.

**Test.** `env.TestADeadAddressDelaysTheNextOnlyAMoment`.
