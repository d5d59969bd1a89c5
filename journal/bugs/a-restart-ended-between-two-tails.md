# A restarted server crashed while it took its witnesses' tails

**Found by** a model's test run on real processes, under load and power cuts.

**How it showed.** A nil pointer in `useTails`. Nothing was lost.

**Cause.** Taking one witness's tail can end the restart, which clears the peers' answers. The loop then read them for the second witness.

**Fix.** It sends all tails on before it takes any.

**Cost.** None.

**Test.** `multiraft.TestARestartMayEndBetweenTwoWitnessesTails`.
