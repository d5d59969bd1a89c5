# An oversized timer that its step replaced failed the steps behind it

**Found** by a model's reading. **Cause.** A host sized only the last setting of each timer in a step, and the shard sizes all. Its refusal cost every later step in flight a second try.

**Fix.** The host sizes each setting. **Cost.** None.

**Test.** `host.TestAnOversizedTimerThatItsStepReplacesNeverReachesTheShard`.
