# A snapshot dropped a field that its IsZero omits

**Found by** a model's test run on real processes.

**How it showed.** A balance of `{0, EUR}`, tagged `omitzero` and with an `IsZero` that looks only at the amount, came back from a restart as `{0, ""}`. The subject then took a second `open`.

**Cause.** `encoding/json` asks the type's own `IsZero`. The search for what JSON drops took `omitzero` for `omitempty`, and the check on restore omitted the field again.

**Fix.** Such a field's JSON goes in a patch. Events and commands keep the loss that their tag asks for: `apply` always gets the decoded event, so every host sees the same.

**Cost.** A patch for each such field.

**Test.** `TestASnapshotChangesNoAnswer`.
