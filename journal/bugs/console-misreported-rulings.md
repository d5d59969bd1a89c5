# The console misreported rulings and discards

**Found by** a model, in Chromium on real servers.

**How it showed.** In four ways. After a lost answer, a refused second try said "not saved" of a ruling that was. A ruling that a check had overtaken was announced as a success. A refusal that came after Escape
was shown nowhere. And one discard's success stood beside the next one's refusal.

**Cause.** The form judged each attempt alone, announced the state that was asked for, wrote failures only into itself, and never cleared the notice.

**Fix.** A dialog stays unsure once an answer is lost, and a proxy's error counts as a lost answer. The notice goes by the settlement's basis, takes a failure if the form is gone, and is cleared by the next decision.

**Cost.** None.

**Test.** `TestConsoleTellsWhatBecameOfARuling`, `TestConsoleRulesOnlyOnTheDoubtThatItShowed`.
