# A manual by task

## The problem

The docs had 75,000 words in one folder, of which the tutorial and the how-to had 1,900. They were an exact specification, and a review that built an application from them found them poor as a manual:

- What to do about a line of the status was in five pages, and no alert led to any.
- The steps of a restore left out credentials, tractors' `uplinks` and other sites' `sites`.
- No page took a Go kind onto a tractor.
- Half the README was caveats, with a slow backlog beside a wrong answer.
- The page on performance set four releases side by side, and called the third "today".

## Options

| Option | Why, or why not |
| --- | --- |
| Cut all the pages to 15,000 words | Not tried. Most sentences of the reference are limits of a promise, so cutting one widens that promise. [Changing promises by accident](narrowed-promises.md) has happened before. |
| Add a manual, and leave the rest | Each procedure would be written twice, and the two would drift. |
| **Steps in the manual, rules in the reference** | Chosen. The tables of remedies and the numbered steps moved, and each old place links to the new. The docs as a whole got no shorter. |
| Rename *echo*, *ruling* and *abandon* in the docs | The commands and the status use those words, and someone in trouble searches for what is on the screen. The runbook is indexed by those words, and says what each means where it is needed. |
| Generate the settings, codes and limits | Their tables explain more than the source's strings do, and tests already compare the codes and limits with the constants. Only the commands are generated. |

An alert's link is the annotation `runbook`, a path. The usual `runbook_url` needs an address, and the project has none. The release archive has `alerts.yml` beside `docs/`.

## What running it found

CI follows the tutorial. The steps for a forced recovery, a restore, rulings from a file, a takeover, docking, renewing a credential, and adding, draining and removing a server were run on three server processes with TLS. The steps for systemd were not.

- An operator's shell has `TESSEL_CREDENTIAL`, which outranks a server's own setting. So `backup restore` failed in the very shell that an incident is worked from. The runbook now says so first.
- `commitment describe` printed `abandonments1`, since that label fills its column.
- `commitment resolve … cancelled` is refused after a restore until it names an `echo_ms`. `resolve-many --save` writes all such values, so the runbook uses the file.

The first draft of the restore waited for a clean status before it changed the tractors' `uplinks`. The status fails while the fleet is silent, so that wait would not have ended.

## For someone who is choosing

The README had no code, never said when to choose Tessel, and used the operators' words unexplained. It now has an example, which `test/manual` runs through a crash and compares with the page.
Version 7's changelog lost its internal changes, and each change that needs an action became a step. The page on performance went from 5,900 words to 2,500: its tables of versions 3 to 5 are in [earlier figures](earlier-figures.md#the-latest-full-runs-of-each-kind).

`go doc` showed the public settings only as aliases of internal types.

| Option | Why, or why not |
| --- | --- |
| Define the types in `server`, `worker` and `edge` | Internal packages need them, and may not import those. Copies with conversions would state each field twice. |
| Move them to a public package | `go doc server.Config` would still show an alias, and the parser would become public. |
| Name the internal type in the comment | It shows no field. |
| **Generate each type into its alias's comment** | Chosen. No code changes, and a test keeps it current. `go doc server.Config.DataDir` still finds nothing. |

The installation, a rolling restart, adding and removing a server, and the command `backup restore` were run again on processes with TLS.

- `tessel loss show` [called its read a decision](bugs/a-read-was-called-a-decision.md).
- `restore` did not refuse a founder that had been removed seconds before. A backup lists the removed servers in its manifest, and a continuous one writes that only when it copies the live state, which is about hourly.
  The command still names the founders that the site will wait for. The manual now states that limit. Putting the list in each cut would lift it, but changes the format.
