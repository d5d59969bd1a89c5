# Three slips in the TypeScript SDK

**Found by** writing apps from the manual.

| How it showed | Fix |
| --- | --- |
| `after: ''` failed the step, though in Go an empty id means none. | It means none. |
| A malformed URL, header or body put an unsent action in doubt. | `post` forms its whole request first, and throws `NotSent` if it cannot. |
| A new state that `apply` returned was dropped without a word. Only the types forbade it, and a host checks none. | Returning any object but the state fails the step. |

**Tests.** One for each, in `handlers.test.ts` and `performers.test.ts`.
