# A first user of questions, stops and due times

A model that wrote none of this code built an application from the manual and `go doc`, outside the repository, and ran it under faults. It compiled and ran at the first try.

## The application

Jobs set a label and a due time, and ask one of two dispatchers for a crane. They wait from 5 ms to 15 s, and one in six sets a timer to withdraw. One kind has `OnLateAnswer`, and one has not.
A job that gets a crane owes a long lift, and half set a timer to cancel it. Two thirds of those lifts never end unless they are stopped. Most jobs retire when they end, and a few subjects take job after job, one of them on a tractor.

The mock crane loses one acceptance in 15, fails one stop in four, and finishes one stopped lift in four all the same. It logs each call, check, stop and report.
Three servers of four shards took 20 jobs a second, on one busy machine. A judge compared the client's and the crane's logs with the feed:

- Each question ends once, and not early. Each is answered once, and each grant comes back once, by a release, a late handler or a return.
- No key and no job is lifted twice. Each outcome is what the crane did, and comes after the lift's end, so a stop settled nothing.
- Each endless lift is stopped, and only cancelled ones are. Each call, check and stop has its request's trace.
- Each saved request is in the feed once, and no refused one is.

## The runs

| Faults | Runs | Questions | Lifts | Stops sent | What the judge flagged |
| --- | --- | --- | --- | --- | --- |
| Kills, freezes, clean stops, moves, a kill of all three; the tractor offline, killed and taken over | 2 | 2,450 | 2,061 | 1,141 | One stop with no cancel in the journal. Its tractor was being taken over, and the manual says that a rejected cancel stops work. |
| A dispatcher on a second tractor, rebooted offline, and taken over while a server is killed | 2 | 2,359 | 1,795 | 1,036 | Nothing |
| Kills. In one run an operator retires a dispatcher and two busy subjects. | 2 | 1,130 | 887 | 518 | Four releases to the retired dispatcher, which were parked. It refused 135 questions. |
| The crane fails every stop, and sends no reports that could wake a subject. Then a kill, a clean stop, a kill of all, a freeze, an offline reboot, a dock, a takeover, a drain or a restore. | 1 | 609 | 517 | 1,344 | Every lift had ended within about 6 s of the crane's return. Find 4. |
| A restore under load, from a backup 3 s old | 1 | 564 | 291 | 155 | The 62 requests of those 3 s and their lifts, and finds 4 to 6 |

No question ended twice or never, no lift ran twice, and nothing was lost but what a restore or a takeover says that it loses. One run each of the first two rows came after the fixes below.
Then 29 odd uses were tried in `tesseltest`: asking oneself, withdrawing and retiring in the step that asks, a reply of nearly 1 MiB that returns, and the like. They gave finds 1 and 2.

## Finds

| | What | Outcome |
| --- | --- | --- |
| 1 | A timer that was named by a question's id, in the step that asked it, replaced the question. `OnAnswer` never ran. Only a later step was refused for that. | Fixed for Go and TypeScript in `Output.SetTimer`. `TestATimerCannotReplaceAQuestionInTheStepThatAsksIt` |
| 2 | A later refusal could use the runtime's codes, so an asker heard `retired` from a live subject. | Fixed where the host admits an answer. My first fix missed `overloaded`, since an answer keeps no `retry_after_ms`. `TestALaterRefusalCannotPassForTheRuntimes` |
| 3 | The guide's dispatcher refused all stale questions in one step, which thousands of them outgrow. | Suspected from reading. My own try met `tesseltest`'s limit of 10,000 writes. The guide's author confirmed it, and took it. |
| 4 | Work that was cancelled before a backup is stopped after the restore, but its `FAILED` is only shown. It stays open, so nobody can rule until `report_within` has passed. 14 lifts held their cranes so, with a span of an hour. | Open, and now in the manual |
| 5 | Jobs that began after a restore had their lifts put in doubt, since an echo had freed their cranes. | Safe, and now in the manual |
| 6 | Three endless lifts began in the lost steps, and nothing stopped them. | The site cannot know of them. Now in the manual. |
| 7 | The page on traces said both that a later answer has its question's trace, and that it has not. | It has. The stale line is gone. |

Not tried: TypeScript and workers under faults, a second site, an abandonment, an upgrade, TLS, `not-started` and discarding. Labels and due times were set throughout, but their listings were only read by eye.

## What to do first

Find 4. `FAILED` is distrusted because the lost steps may have gone on under a fresh key. They cannot have if the backup already has the cancel, so that report could count. Otherwise let it put the work in doubt at once. [Both are weighed](bugs/stopped-work-stayed-open.md), and the doubt was built.
