# A newcomer's walk, and a review of the design

## The walk

The README was followed on a clean clone, before any source was read. Then a lending library was written from the docs alone, in a
module of its own, and run on `tessel dev`, where its worker was killed during an action. The README's commands all worked. The library
compiled at the second try, and passed its first test.

| What went wrong | Cause | What was done |
| --- | --- | --- |
| The tutorial's worker could not be set up as written. | It named `s1.yaml`, but `dev` writes `s1.generated.yaml`. Nothing ran the tutorial. | `.ci/tutorial` takes its files and commands from the page, and runs them. |
| A worker's file needed three random ports, copied again after each start of `dev`. | A worker refuses a server's file. | `dev` writes a worker's. Fixed peer ports were the other choice, but would not work with `--port 0`. |
| The tutorial worked only inside the checkout. | | It makes a module. |
| `outcome.State` did not compile. | The reference did not list the fields of an outcome. | It does. |
| A command meant for a timer could be sent by any caller. | That is by design, and was not said. | The reference says so, and [the example](../examples/library) checks `d.Timer()` and `d.From()`. |
| A mistyped command got no hint, in the CLI or in a kind. | | Each names what it has. |
| `config check --tractor --lease 5m` was an unknown flag. | It had only a server's flags, and dropped those that did not apply. | It has all of them, and refuses one that does not apply. |

Reading the pages in order showed one more: the log kind's example used the README's subject and request id with other content, which is an
`id_conflict`. CI now runs both against one cluster.

The finished example was then run on three servers with TLS. Thirty books fell due just after one server was killed, and the worker was
killed with all thirty charges under way. All went into doubt, and a new worker settled all by lookup. The bank held thirty charges.

Two things were mended later. A worker that was given API addresses in place of peer addresses logged only that its peers were silent.
It now names an address that takes connections and sends no hello. And an entry that a timer or a message caused did not say which.
It now has a `cause`, which a request's step leaves out.

## The review

| Check | Result |
| --- | --- |
| `deadcode`, with tests | Two functions. One is called from the benchmark's module. The other, `edge.LoadConfig`, is public and had no test. |
| Runs of five or more lines that repeat, outside generated code | Mostly imports and declarations. The logic that did repeat was shorter, or worded differently, and was found by reading. |
| Functions over 50 lines or 45 statements | Three. Two were split. |
| Files over 300 lines, outside tests and generated code | None |
| The order of packages in the docs | It left out many, and put the simulators below the runtime that they import. |
| Limits in the docs | None of those on a subject's timers, commitments, inbox, outbox, entries or state was there. |

So the docs had drifted further than the code. [test/manual](../test/manual) now compares them with the source: codes and their statuses,
limits, links, the tests and functions that they name, and the order of imports. A linter's rule could enforce that order too, but it
would be a second list to keep, and the test reads the one in the docs. It reads constants with `go/types`, so none had to be exported or moved.

One fault was found. `cluster init` and the `credential` commands flushed their files but never the folders, as `strace` showed for `revoke`. A power cut
just after one could have brought the old list back. Package `durable` now writes what the commands leave on disk. No test cuts the
power under it, since it uses the real file system for its modes and links.

The smallest packages were kept. Nearly all are leaves that several layers import, so folding one into any of its users would turn
some import upward.

The step's path and the wiring were read closely, and most of `consensus`, `shard`, `store` and `mesh` only in outline.

## A first day's faults

A later pass used every verb, route and kind of file as an operator would, with real processes. No saved step was lost. These were mended, each with a test:

- A state's empty map that was tagged `omitempty` came back from a snapshot as nil, so its subject stopped at the first restore. `tesseltest` takes nil and empty for the same, and had not noticed. `Define` now refuses the type.
- `subject outcome` exited 0 for a rejected request, and a claim that had lost its key was still said to await it.
- `backup take -`, `--id ""` and `cluster init --dir ""` each did something else in silence. A config file's `12.7` was read as 12, and a target's URL could lack a host.
- One entry of 80,000 tiny events became 174 MB of CloudEvents, which each feed held whole.
