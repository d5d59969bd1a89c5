# A ruling on a closed key was acknowledged

**Found by** a model's test run on real processes.

**How it showed.** With the fresh key fulfilled, `resolve … fulfilled --key FIRST` exited 0. An operator who had found that the first call ran was not told that there had been a second.

**Cause.** The gateway took a ruling for applied if the state matched, and only the shard compared keys. It was never asked.

**Fix.** The gateway [compares the key](ruling-on-another-key.md) before it looks at the state.

**Cost.** None.

**Test.** `TestARulingLandsOnlyOnTheKeyThatItWasMadeOn`, last part.
