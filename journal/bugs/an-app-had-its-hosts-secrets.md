# An app had its host's whole environment

**Found by** a model's reading of the defaults.

**How it showed.** Any package that an app loads could read its host's tokens. Only five names of AWS keys were left out, and only on a server with an archive in S3.

**Fix.** A child gets a fixed list of variables about the machine, and those that `app_env` names. The list of secret names is gone. `NODE_*` is no pattern in the fixed list, since `NODE_AUTH_TOKEN` is a secret.

**The fix's own danger.** `process.env.FEE ?? 10` silently takes its default once the variable is withheld. So the host tells the child which names it left out, and the SDK logs each that is looked for.
Throwing was not taken: libraries look for `DEBUG`, `CI` and many more.

**What stays.** A child runs as its host's user, so code that sets out to can read the host's files and `/proc`. This stops accidents, such as a crash reporter that sends the environment.

**Tests.** `child.TestAChildGetsOnlyTheUsualAndTheNamedVariables`, and the SDK's "an app that looks for a withheld variable is told once".
