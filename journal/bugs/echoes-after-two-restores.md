# After two restores an echo ended early

- **Found by** a model's test run on real processes. The last case came from a model's reading.
- **How it showed.** A timer's action ran twice:
  - if a restored site was restored again before it had handled an echo;
  - if the echo went to a site that was restored later;
  - if a message was sent again only after its receiver's second restore;
  - if the receiver's earlier site had run on for longer than the sender's.
- **Cause.** An echo had a length and no date. Its date was worked out from the subject's epoch, which a second restore moves, and which means nothing at another site. A shard also knew only its last restore.
- **Fix.** An echo carries its end. Two echoes of the same work are joined, from the earlier start to the later end. A shard lists its last 16 restores, and merges older ones. A message that is sent again joins the echo of each restore since it first set out. An echo that ends between a backup of its receiver and that restore lasts until the restore.
- **Cost.** Nine bytes in each echo. Work that stays pending from one restore to the next is an echo for all the time between them. What a tractor of version 3 or earlier does loses the date, and goes by the epoch. A shard that went on empty knows only the last restore.
- **Tests.** Those in `internal/storage/backup/twice_test.go`.

The first design kept echoes relative, and lengthened them by the gap between restores. It needed a cap for sites that were restored far apart, and still dated an echo wrongly at a site that was restored before its sender.
