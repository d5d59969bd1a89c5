# The console found no commitment by its id

**Found** by a model that used the console in a real browser. The id of a commitment with a chosen key gave "No commitment matches", though warnings name ids.

**Cause.** An id was sought only as part of the key that the runtime makes. Nothing indexes ids.

**Fix.** If no key matches, the console looks through the commitments in doubt and then the open ones, or through all of a subject's if one is given. It says so when it finds none. An index of ids would cost each commitment a row for good.

**Cost.** A search for an id that is no key reads up to 20,000 commitments each time that the page refreshes.

**Test.** `test.TestConsoleFindsACommitmentWithAChosenKeyByItsID`, in a browser.
