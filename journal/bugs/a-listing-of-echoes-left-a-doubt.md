# A listing of echoes that timed out said that it may have been saved

- **Found by** a reading of the code, and then shown on three real servers, two of them frozen.
- **How it showed.** `tessel subject end-echo` with no `--yes` ended `unknown: the decision may have been saved`. It had changed nothing, but a ruling is final, so an operator had to fear that it had.
- **Cause.** The listing is a ruling's dry run. The client took every call of that method for a decision, and the gateway every command.
- **Fix.** Both take a dry run for a read, which ends `unavailable`.
- **Cost.** Its first attempt goes on to another server after 1 s, as a read's does, and not 3 s.
- **Test.** `client.TestAListingOfEchoesThatGetsNoAnswerLeavesNoDoubt`.
