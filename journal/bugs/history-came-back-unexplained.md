# Servers fetched their history back, and the status did not say why

**Found** by a model's test run. An archive's folder was copied without `archive.confirmed`, and every server grew past `local_history_mib`.

**Cause.** A server does without no segment while its folder is [unconfirmed](bare-mount-point.md). The status named the missing file, but said only that nothing more is dropped.

**Fix.** The warning and the manual say that dropped history is fetched back. Making the file ends that, and the copies are dropped again.

**Cost.** None.

**Not built.** The fetch stays. The copy may have gone to a bare mount point, and the next mount would then hide all history that no server has.

**Test.** `archiver.TestTheStatusSaysWhyHistoryIsFetchedBackFromAnArchiveThatLostItsConfirmation`.
