# A wait for settlements outlasted its call's deadline

- **Found by** a model's test run on real processes.
- **How it showed.** A Go client had no link for the first seconds of a call. The step was saved, and the call ended `UNKNOWN`.
- **Cause.** A first attempt asked for the whole wait, however long it had been parked or queued.
- **Fix.** Each attempt asks for the time that is left as it is sent.
- **Cost.** None.
- **Test.** `client.TestAWaitForALinkComesOffTheWaitForSettlements`.
