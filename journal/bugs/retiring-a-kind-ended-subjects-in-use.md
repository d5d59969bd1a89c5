# Retiring a kind ended subjects that were in use

**Found** by a model's test run on real processes. `subject retire --kind log --yes` ended, for good, a subject that was written a moment before, and that of a docked tractor.

**Cause.** `--idle` was optional. The shard keeps only a subject whose last holder is a tractor, and a docked one's is a server.

**Fix.** `--kind` needs `--idle`. The server counts no subject as idle while it knows of a tractor for it, so callers of the API get that guard too. Naming a subject without `--idle` still retires it.

The shard's own rows do not say that a docked subject has a tractor, so the guard goes by the servers' list of tractors. If all servers restart while a docked tractor is off, that list [knows it only by name](idle-retired-a-docked-tractor-after-a-power-cut.md).

**Cost.** A script that gave no `--idle` must add one. Each subject takes one more query.

**Tests.** `test.TestADockedTractorsSubjectIsNotIdle`, and `test.TestRetiringManySubjects`, which had run without `--idle` and now demands that refusal.
