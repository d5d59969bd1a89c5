# The quick tests outgrew two cores

- **Found by** a model's test run of the README's command on two cores.
- **How it showed.** `internal/node` alone was still running after 11 minutes, and `go test` gives a package 10.
- **Cause.** Each fixed bug added a test of a whole simulated site, and many pass minutes of simulated time. One test at a time, `internal/node` took 639 s of CPU, `storage/backup` 279 s and `edge` 199 s, on a busy machine. A profile showed no hot spot.
- **Fix.** Their tests that took 2.5 s or more call `longtest.Only`. CI runs those with `-tags long` and under the race detector, so it checks all that it did.
- **Not chosen.** Moving each to a file with the build tag would have parted some eighty tests from their kin. `-short` would have left a plain `go test ./...` to time out.
- **Cost.** A plain `go test` skips them.
