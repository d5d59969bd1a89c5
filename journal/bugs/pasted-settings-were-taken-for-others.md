# Settings were taken for other values, and `config print` showed tokens

**Found** by models' test runs on real processes. `max_calls: 010` was 8, a no-break space made another folder, and an empty `report_within:` was none. A target's `?token=` was printed.

**Cause.** Only top-level numbers were checked as typed, and only passwords were hidden.

**Fix.** One walk checks every value of the file, and flags and variables get its check of text. A URL's query is hidden, and so is a user with no password.

**What failed.** The first check looked for a point, so a model reading it found that `125e-1` was still 12. It now asks the parser whether the value is a float.

**Cost.** A file with such a value must be corrected before its process starts.

**Tests.** `config.TestASettingIsTakenAsTypedOrRefusedByName`, `config.TestNoTokenInAURLIsShown`.
