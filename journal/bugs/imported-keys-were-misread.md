# Imported keys were misread

**Found by** following the runbook with keys as a target has them.

**How it showed.** A header has the key `move:17` as `yard/k/move%3A17`. `tessel loss close` took that text as the key, closed the loss, and `move:17` was granted again. A long one was refused for its encoded length.
The same went for a row with a second column, a line of a JSON array, a mark of byte order in a joined file, and another site's keys with `--from-site` forgotten.

**Cause.** Almost any text is a valid key, so no misreading could fail. The tests' keys had only letters, digits and dashes.

**Fix.** `subject.KeysMeant` gives both readings of a key with escapes, for the command and the API alike, and refuses a `/k/` that follows anything but the site's name. The command refuses a bare line with a separator, a quote or an invisible character.

**Cost.** The reading that was not meant is used up too, and a key with a blank or a comma must be written as a JSON string. A bare key that a spreadsheet has rounded, or that has a prefix such as `key=`, still passes.

**Test.** `TestAKeyIsImportedAsItsHeaderHadIt`, `TestAFileOfKeysIsReadRightOrRefused`.

**Not taken.** Always decoding frees `a%20b` if a performer passed it on as it was. A flag leaves the default wrong for someone. Picking a column would be a guess.
