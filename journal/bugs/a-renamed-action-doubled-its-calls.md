# A renamed action made twice its `MaxCalls`

- **Found by** a model's test run on real processes.
- **How it showed.** An action with `MaxCalls: 1` was renamed with an alias. While commitments were open under both names, a host made two calls at once.
- **Cause.** Each stored name was an action to the host, with its own limit, breaker and waits.
- **Fix.** A kind, in Go or in an app, says which names are aliases. They share one action, and a tractor heeds the waits that it kept under any of them.
- **Cost.** None.
- **Test.** `edge.TestARenamedActionHasOneLimitUnderAllItsNames`.
