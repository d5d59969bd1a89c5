# The console skipped entries of a busy journal

**Found** by a model that used the console in a real browser. On a subject with 40 steps a second, Older passed over up to 166 entries, and the total was false.

**Cause.** A page was clamped to the journal's end as the last poll had given it, while the stream had shown later entries.

**Fix.** The stream moves the end too, and a late poll does not move it behind what is shown.

**Cost.** None.

**Test.** `test.TestConsolePagesFromTheEntriesThatItShows`, in a browser.
