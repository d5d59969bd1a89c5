# A late refusal crashed the server that had taken its subject over

- **Found by** a reading of the code, and then a model's test run on real processes.
- **How it showed.** A fenced server reported that a long action was refused, while its successor's check was under way. The check answered `working`, and the successor died of a nil pointer.
- **Cause.** One struct held three sorts of finding, told apart by which fields were nil. The code that put a finding in a late refusal's place knew only the first sort.
- **Fix.** Each sort has a type, which records itself. No finding takes a report's place: the finding is recorded first, and the report after it, as if they had come in that order.
- **Cost.** One more step.
- **Test.** `host.TestALateRefusalFollowsACheckThatFindsTheWorkUnderWay`.
