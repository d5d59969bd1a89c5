# A broken listing barred a named restore

**Found by** holding the restore's search for the earlier site against the manual's "`--backup` needs neither".

**How it showed.** The archive could not list its points. The error named the newest backup, and a restore of that with `--replace` failed a minute later, with the same error.

**Cause.** The watch for a continuous backup that advances began with a listing.

**Fix.** If that fails, the watch goes by the pointer.

**Cost.** With neither a listing nor a pointer, such a restore still fails. Taking that as silence would let a fault of the archive hide a running site.

**Test.** `TestANamedBackupReplacesItsSiteThoughNoneCanBeListed`.
