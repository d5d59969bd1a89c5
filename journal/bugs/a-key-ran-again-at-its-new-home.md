# A key ran again at its new home

**The bug.** North was the home of a system's keys and charged an invoice. The home was changed to south, which charged it again. The manual only said to import the keys first, and the failure model called the case undecidable. It is not: every site had accepted north.
`node.TestAKeyDoesNotRunAgainAfterItsHomeChanges` shows it, from a named home and from `each`.

| Option | Outcome |
| --- | --- |
| The old home sends its keys over | A site's keys name no action, so it would also send its own move numbers, and the new home would deny its own. A home that is gone sends nothing. |
| Wait whenever the other site has ever granted any key | Needs no memory, but every new shared action would need an operator, and so would each restore. |
| The operator's word ends when the site names another home | A server that was down through two changes would bring the old word back. `node.TestAHomeThatReturnsWaitsForTheKeysThatWereUsedMeanwhile` has that. |
| Two numbers that only rise, for each site and name: when it may last have begun to run keys, and which of those beginnings was imported | Chosen. Servers take the greater of each other's, so old and empty disks undo nothing. |

**The fix.** A site notes its own use while a host performs the action and no rule holds it back, or it is not yet upgraded. It notes a home's use before it accepts that home, so the note outlives a home that is destroyed (`node.TestANewHomeWaitsForTheKeysOfOneThatIsGone`).
The new home's hosts hold their releases until `tessel keys import --complete`, which is refused until the other site has stopped.

**A second hole.** Holding releases was not enough. A waiting commitment has already been granted its key, and an import took the key from the row and not from the commitment. So an import of another site's keys now cancels an unreleased holder first.
An import of the site's own keys does not: a system may have seen a key in a call that it refused, and listing that must do no harm.

**A test that changed.** `TestSitesThatDisagreeOnAKeyHomeRunNoKeyOutsideIt` expected the key to run once the sites agreed. South had been free to run it before that, so the test now expects a wait, and then the charge after the import.

**Cost.** One more file on a cluster of several sites, and a few bytes of presence for each action. An action that first ran with no home, and so took no key, still needs the command once.

**Restores.** At first the notes were in no backup, so a restored home forgot an old one that was gone. [Backups now have them](a-restore-forgets-whose-keys-a-home-awaits.md).
