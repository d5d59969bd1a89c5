# Work was cancelled while `repeat: harmless` was rolled out

- **Found by** a model's test runs on real processes. The last old server checked a harmless commitment, and stopped before the crane answered `closed`. The next holder repeated the call under the closed key, and took its refusal for a cancel.
- **Cause.** A host assumed that no check comes before the eighth repeat. One whose code allows no repeat checks at once.
- **Fix.** A host believes a repeat's refusal only if it has made every call under that key itself. Otherwise it checks, and a closed key is replaced. It needs no format, and so holds beside older hosts too.
- **Wrong guess.** Checking after every refused repeat is simpler, but failed `host.TestARefusedRepeatSettlesOnlyAHarmlessAction`: a plain refusal stayed in doubt while the check was down.
- **Cost.** After a move or a restart, a true refusal takes a check and one more call, and waits for a check that answers.
- **Tests.** `node.TestAKeyThatAHostWithAnotherRepeatClosedCancelsNoHarmlessWork`.
