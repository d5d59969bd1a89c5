# A day under the race detector ran out of CPU time

- **How it showed.** CI stopped day 1 under the race detector at its limit of five minutes. The day had taken 197 s, and then 290 s, and was known to be near the limit.
- **Cause.** The day ended with a doubt on a subject that books berths, whose action has no lookup. The rig waited for every doubt to be settled, so the site idled for the whole minute of settling. Whether such a doubt is left depends on the schedule.
- **Wrong guess.** That the disks in memory were most of it, since they copy a whole file at each flush. That holds for tests of `node`. In this day they take about 6%.

The limit is as it was. These are CPU seconds of that day, run side by side on a busy machine:

| Change | Seconds |
| --- | --- |
| None | 308 |
| The rig does not wait for a doubt that nobody can be asked about, and Pebble formats no stack for each iterator | 241 |
| The detector also has huge pages, and clears them in place | 227 |

The first took the day from 3.6 million goroutine switches to 3.0. The stacks were 10% of a profile. On day 3, huge pages alone gave 3%, clearing in place 1%, and the two together 12%.
They take a quarter more memory, so only days have them.

| Not taken | Against |
| --- | --- |
| The 20 minutes that other tests have under the detector | It would have hidden the idle minute. |
| Build Pebble without the detector | It would miss an iterator or a buffer that two of our goroutines share. |
| A disk that copies only what has changed | 43 files name Pebble's type, for 6% here. It is still the next step for the rest of that part. |
