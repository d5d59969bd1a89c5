# Kinds in TypeScript

## The problem

Only Go could define a kind. Other teams had the kind `log`, which decides nothing.

## Where the code runs

| Option | Why not |
| --- | --- |
| Port the host | Epochs, leases, trials, the executor and the spool are over 15,000 lines, and each bug would be made again in each language. |
| WebAssembly, or a JavaScript engine in Go | Actions need the language's own libraries and sockets. |
| A service that the host calls over HTTP | A tractor would need a second service, and no host could vouch that an earlier one has stopped calling cranes. |
| **Child processes that keep no state** | Chosen. Each step costs a round trip, and the state crosses twice. |

Only the last was built. The shard and its format did not change.

## Decisions

**Events are held back.** A host applies one event at a time, and a round trip for each would make a replay of 256 entries 256 calls, and each standby's step one more on two other servers.
So the adapter keeps events beside the state until they pass 4 KiB and the state's size, or until the child must be asked anyway. A thousand small events take 16 calls. A decision brings its next state with it, so a step is one call.
The price is that an event which cannot be applied shows at the next decision and not at the load. That decision is then refused as `subject_stopped`, and writes nothing.

**Ids go with the input.** `owe` must return its id at once, and the host makes ids. Two go with each input. A handler that opens more is run again with enough, which purity allows.
A rule for deriving ids in the child would have copied the format into every SDK.

**The oldest call is blamed.** A refusal in the journal is final, so a crash must fail no bystander. A child answers each call before it begins the next, at one system call each, so only one call is suspect.
It runs again in a child of its own. Repeating it in the shared child would have stalled every subject once for each try.

**An action asks for its lease.** A call can wait in a pipe for longer than its lease. The child therefore asks just before it starts, and disbelieves a grant that took over 25 ms.
That costs a second round trip. It also gives more than was aimed at: a death before the grant proves that nothing was sent, so calls that were queued for a frozen child are not put in doubt.

**Orphans.** A restarted host tells its site that its earlier lifetimes have stopped. Children die with their parent, and inherit a lock on the data folder that the next host must take.
The lock is on the folder itself, so no new file can upset an earlier release.

**A changed file ends the host.** The site knows what each host reads, and standbys on disk are trusted by build. So the build includes a hash of the app's files, and a later child must describe itself as the first did.
Node.js lists loaded ES modules only to a debugger, so the SDK attaches one while it imports.

## What failed

- The first black-box run lost servers within 20 s. A child that was killed during its host's own start was taken for a broken app, and the host exited. A death by a signal is now tried again.
- The second broke "cuts and docking put nothing in doubt", rightly: the new fault had killed a child of the one tractor that the check never kills. It now spares that one.
  That run also stopped a subject whose replay had found no child for 10 s. That is now a load that failed, and is tried again.
- A guess that an `apply` had returned a new state, as a reducer does, was dropped for a type that forbids any result.
