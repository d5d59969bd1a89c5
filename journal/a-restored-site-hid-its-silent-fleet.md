# A restored site did not know that its fleet was silent

- **Found by** a model's test run on real processes.
- **How it showed.** The site came back at new addresses, which the tractors' uplinks lacked. The status exited 0 and listed no tractor, while each one's subject started no action for a whole lease.
- **Cause.** Silent tractors were found from the shards' live runs, and a restore ends every run.
- **Fix.** A restore lists the tractors' runs that it leaves subjects waiting for. A leader reports each as a silent holder for as long as that wait stands.
- **Cost.** The status of a restored site fails until most of its tractors have linked, or their leases have passed. Meanwhile no other tractor is taken over for a lapsed lease, as in any outage.
- **Test.** `edge.TestARestoredSiteNamesTheTractorsThatItWaitsFor`.
- **Open.** A model's test run found that the problem clears once the lease has passed, though the fleet is still silent. The restore's wait has a fixed end, and nothing else records who has yet to link.
  A fix needs such a record, and a way to strike a tractor from it. None was tried. `edge.TestARestoredSiteStillNamesItsSilentFleetAfterALease` is expected to fail.
