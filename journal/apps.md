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

## Numbers

Three servers of four cores, children included, 50,000 subjects, 8 s. Go is the built-in kind, which also decodes no JSON. Three runs each, in turn, two sites at a time on 32 cores. No run had an error or a wrong answer.

| | Go | TypeScript |
| --- | --- | --- |
| p50 at 8,300 events/s, ms | 3.0, 2.4, 2.2 | 3.9, 3.5, 3.1 |
| p99 there, ms | 11.3, 6.3, 7.1 | 10.4, 8.7, 7.5 |
| Time away in a freeze there, ms | 54, 57, 56 | 59, 65, 56 |
| Steps a second with 1,024 in flight, thousands | 117, 130, 127 | 65, 65, 78 |
| Their CPU, µs | 51, 44, 44 | 146, 148, 131 |
| Their p99, ms | 24, 18, 19 | 102, 104, 89 |
| Commitments a second with 1,024 in flight, thousands | 56, 63, 60 | 29, 29, 34 |
| Their CPU, µs | 132, 118, 122 | 347, 347, 304 |
| Their p99, ms | 46, 36, 38 | 167, 170, 166 |

The aim was 8,300 events a second with a p99 under 20 ms. One child for handlers and JSON lines give about eight times that rate, so neither a pool of children nor a binary protocol was tried.
On one busy core for each server, a single run kept the rate with a p99 of 122 ms, against Go's 36.

The black-box check passed with seeds 1 and 2. The first had 408 faults, of which 89 were aimed at children.

## What failed

- The first black-box run lost servers within 20 s. A child that was killed during its host's own start was taken for a broken app, and the host exited. A death by a signal is now tried again.
- The second broke "cuts and docking put nothing in doubt", rightly: the new fault had killed a child of the one tractor that the check never kills. It now spares that one.
  That run also stopped a subject whose replay had found no child for 10 s. That is now a load that failed, and is tried again.
- A guess that an `apply` had returned a new state, as a reducer does, was dropped for a type that forbids any result.

## A check that kills the actions' child

A check that threw in a callback ended the child at each try, every 30 s. In Go such a call rests after four deaths, but those are counted when a host dies, and here none did.
Beside it ran sound actions of 2 s, two a second, for 150 s.

| Option | Verdict |
| --- | --- |
| As it was | 35 sound commitments needed a ruling. |
| One more child for all checks and repeats | Not built. A deadly one would end every long, sound repeat there. |
| A child of its own after one death | Not built. One kill from outside would start a process for each of thousands of checks. |
| The same after two in a row (kept) | 2 needed a ruling. The call goes on killing a process at each try, but only its own. |
