# The TypeScript client stayed with a tractor that was offline

**Found by** a model's test run on real processes. [The Go client had the same](a-tractors-refusal-was-final-beside-servers.md).

**How it showed.** A client had a tractor's address and three sound servers'. While the tractor had no uplink, every request threw `offline`.

**Cause.** `offline` and `forbidden` were final, whoever gave them.

**Fix.** After a tractor's, that call goes on to the other addresses. The next call still starts at the tractor, so that on board a halt does not wait for servers that are out of reach.

**Options.** The client learns no routes, so it knows a tractor's refusal by its words, which version 5 has too. Trying every address after any `offline` needs no words.
But one frozen server would then turn each plain `offline` into a wait and an unknown outcome. I did not build that.

**Cost.** With servers given and all cut off, a tractor's `offline` comes 3 s later for each, and its `forbidden` ends as `unavailable` at the deadline.

**Tests.** "a tractor's offline is not final beside servers, and it is still asked first", and its twin for `forbidden`, in `sdk/typescript/test/client.test.ts`, failed without the fix. Only `offline` was seen on real processes.
