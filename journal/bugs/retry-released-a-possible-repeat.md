# A plain retry ruled that a held message was new

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** `tessel parked retry --all`, which the manual offers as harmless, let a message that was parked as `may_repeat` go on. The receiver applied it a second time.

**Cause.** Any retry of a subject counted as the ruling on the first such message of each sender, and a repeated call ruled on the next.

**Fix.** The ruling names its item, by `id`. The console offers no retry for such an item.

**Cost.** An operator names each one.

**Test.** `TestAnEchoThatMayRepeatAMessageAwaitsARuling`.
