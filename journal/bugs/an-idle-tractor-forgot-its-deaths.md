# An idle tractor forgot how often an item had killed it

- **Found by** a reading of the code.
- **How it showed.** A deadly inbox item was never parked, if at each start the tractor ran a request on board before it had fetched its inbox. So it died at every start: on real processes 9 times of 9, and 4 times with the fix.
- **Cause.** [The count of deaths](deadly-item-on-a-tractor.md) is read when the subject loads, and was kept among its duties. A subject drops those when it goes idle, and a tractor starts with an empty inbox. Each count began again at one.
- **Fix.** The shard's table keeps the latest trial, since a tractor has one subject.
- **Cost.** None.
- **Test.** `edge.TestATractorCountsItsDeathsThoughItWorksBeforeItsInboxComes`, which failed without the fix.
