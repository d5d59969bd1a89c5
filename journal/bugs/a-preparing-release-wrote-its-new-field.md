# A release that should only read a new field also wrote it

- **Found by** a model's test run on real processes, which followed the manual.
- **How it showed.** A release added a field to a command, and set it nowhere. Hosts of the release before refused its requests as `invalid`, and parked its timers.
- **Cause.** The manual's step was wrong. JSON writes a field's zero value unless its tag says otherwise, and a command refuses an unknown field.
- **Fix.** The step asks for the tag `omitzero`.
- **Not taken, by reasoning alone.** Leaving every zero field out would change the bytes of a request that is retried across the upgrade. Taking unknown fields whose values are zero would hide misspellings.
- **Cost.** None. A release that omits the tag still writes the field.
- **Test.** `tessel.TestAFieldThatIsAddedAsTheManualSaysIsNotYetWritten`.
