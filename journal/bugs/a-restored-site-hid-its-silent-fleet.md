# A restored site did not know that its fleet was silent

- **Found by** a model's test run on real processes.
- **How it showed.** The site came back at new addresses, which the tractors' uplinks lacked. The status exited 0 and listed no tractor, while each one's subject started no action for a whole lease.
- **Cause.** Silent tractors were found from the shards' live runs, and a restore ends every run.
- **Fix.** A restore lists the tractors' runs that held subjects, and a leader reports each as a silent holder. A run leaves the list as a holder would leave its subject:
  its tractor links, an operator takes the subject over, or the leader fences the run after a whole lease with no outage.
- **Cost.** The status of a restored site fails until most of its tractors have linked, or their subjects are taken over. Meanwhile no other tractor is taken over for a lapsed lease, as in any outage.
  That goes for a drill too, which no tractor reaches. Each tractor that leaves the list rewrites its shard's row of restores.
- **What failed.** At first a run was listed only while its subject's actions waited. That wait has a fixed end, so a model's test run saw the problem clear after a lease, with the fleet still silent.
- **Tests.** `edge.TestARestoredSiteNamesTheTractorsThatItWaitsFor`, `edge.TestARestoredSiteStillNamesItsSilentFleetAfterALease`.
