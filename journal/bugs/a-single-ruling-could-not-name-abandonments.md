# A single ruling could not name the abandonments that it saw

- **Found by** a model's test run on real processes.
- **How it showed.** `tessel commitment resolve` cancelled a lift that had run in steps which an abandonment gave up. The same ruling in a saved file was refused.
- **Cause.** The API, the file and the console had the guard, and the command had no flag for it.
- **Fix.** It has `--abandonments`, and `commitment describe` shows the count. Without the flag nothing is checked, as in the API.
- **Cost.** None, beyond one more flag.
- **Test.** `cli.TestASingleRulingCanNameTheAbandonmentsThatItSaw`.
