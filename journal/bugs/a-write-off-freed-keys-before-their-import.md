# A write-off freed keys before their import

**Found by** reading `CloseLoss`.

**How it showed.** Every copy of a shard's digests was gone, and a claim of a used key waited. `tessel loss close --write-off --keys FILE` had that key in its file, and the action still ran again.

**Cause.** The write-off must come before the import, which reads the sealed keys. Only an open record held claims back in between. Files can be lost with no step lost, or be written off after the closing, and then none is open.
The first test gave one key in the same call, which won the race against the waiting claim. A file of every key ever used does not.

**Fix.** Before it writes off a file of keys, a leader opens the record. The closing that ends the command lets claims go on.

**Cost.** One entry. If the command is cut short, claims wait and the status says so.

**Test.** `TestNoKeyIsGrantedBetweenAWriteOffAndTheImportOfItsKeys`.

**Not taken.** Opening the record in the write-off's own entry. A leader screens claims before it logs them, so one could be screened before that entry and applied after it.
