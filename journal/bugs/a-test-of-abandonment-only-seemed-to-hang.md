# A test of abandonment only seemed to hang

- **Found by** a model that watched CI at a load of 200 to 330 on 32 cores. Under the race detector, `node.TestAnAbandonedServersMapErasesNothingThatWasSavedSince` had run for 964 s at 75% of a core, about 720 s of CPU, and had not ended.
- **Cause.** It needs about 815 s of CPU there, and about 100 s without the detector. Its ten sites of five servers each live through more than three minutes of fake time, and all share one thread, so they end together. At `c9b6b1ac` it needed 789 s.
- **Wrong guess.** A loop that spins while fake time stands still. After 900 s the stacks showed all ten cases in their last minute's sleep. In a second run, the clocks of all ten bubbles advanced between two readings with gdb. A profile shows polls and heartbeats, and no hot loop.
- **Fix.** None. The test passed every run that was given time to end.
- **Left.** `.ci/split` allows a test 40 minutes, so this one needs a third of a core on average. Before taking a long run for a hang, compare its CPU time with these figures.
