# A TypeScript action with two posts was repeated

**Found by** a model's test run on real processes.

**How it showed.** An action posted to a crane and to a board that was down. The crane got six calls under one key, and the commitment ended cancelled as unstarted.
It took two posts at once, or one with a copy of its call.

**Cause.** The board's `NotSent` was believed unless that very call object had posted. It was judged while the crane's post still awaited its lease, which was then granted.

**Fix.** A call ends before it is judged, and a grant that comes later is refused. Posts are counted by the commitment's id.
The SDK's own `NotSent` also counts for nothing once any `checkLease` of the call was granted, since another library may then have sent.

**What failed, or was not taken.** Taking every grant for a send would be simpler, but would overrule an app that knows its own library's connection was refused. `TryLater` is the app's word, and stands.

**Cost.** An action that calls `checkLease` itself, and whose `post` then cannot connect, is in doubt and not tried again.

**Tests.** In sdk/typescript/test: "a post that awaits its lease as its call ends sends nothing", and "a call is unsent only if no part of it can have been sent".
