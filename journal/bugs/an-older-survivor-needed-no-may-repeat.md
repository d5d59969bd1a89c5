# An older survivor needed no `--may-repeat`

**Found by** a model's test run.

**How it showed.** A site of format 4 was half upgraded, and its survivor ran version 4. The new `server abandon --yes` went ahead, and a crane lifted twice under one key.

**Cause.** Only the new server had the guard.

**Fix.** The command first reads the site's status, and refuses in the same way if the format is 4 and an older server runs.

**Cost.** One more call.

**Left.** A program that calls an older server's API itself gets that version's behaviour.

**Test.** `cli.TestNoOlderServerIsAskedToAbandonInFormat4` covers the rule. Only real processes of both versions showed the repeat.
