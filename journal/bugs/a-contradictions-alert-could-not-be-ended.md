# A contradiction's alert could not be ended

- **Found by** a model's reading of the code. After an ordinary takeover, `DONE` on a halt that was given up is a contradiction. `TesselContradicted` then fired for a day, and hid any that followed.
- **Cause.** The list of contradictions only aged.
- **Fix.** `commitment resolve --dismiss-contradiction` takes one off the list. The commitment keeps it.
- **Not taken.** A plain ruling could have ended it, but so would the retry of the ruling that is contradicted. Work that was given up could have raised no alert, but its subject was told that it is cancelled.
- **Cost.** A scan of two days' contradictions for each dismissal. No journal says who dismissed one.
- **Tests.** `edge.TestOnlyADismissalEndsTheWarningOfAContradiction`.
