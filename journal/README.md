# The journal

Why each design was chosen: the problem, the options with their numbers, and what failed. An entry tells of the code as it was then;
[the manual](../docs) describes it now. Bugs are in [bugs/](bugs), a file each, named for what went wrong.

Earlier entries use words that the code has since replaced: a *parcel* is an outbox item, a *courier* the outbox relay, a *trail* a running checksum, a *tape* an entry log,
a *signpost* a sparse index entry, a *seat* a permit, a *flight* an in-flight step, and an *incarnation* an `actor.Subject`.

## Consensus and durability

- [The consensus library](consensus-library.md): which Raft library, and how many groups are driven in batches.
- [The write-ahead log](write-ahead-log.md): one log for all of a server's groups.
- [Disks that forget](forgetful-disks.md): when a server with an old or empty disk may vote.
- [Two disks that forget](two-forgetful-disks.md): the rule for two at once.
- [Moves and one lost disk](moves-and-one-lost-disk.md): a disk that is lost just after a replica moved.
- [A missed promotion](a-voter-that-missed-its-promotion.md): how such a group still finds a leader.
- [Witnesses](witnesses.md): how a site of five outlasts the loss of any two servers.
- [One flush](one-flush.md): a copy of each small batch, in place of a second flush.
- [The tail at the peak](the-tail-at-the-peak.md): why the busiest subjects waited in their client.
- [A gentle return](a-gentle-return.md): catching up on one core while other processes need the rest.
- [Packed proposals](packed-proposals.md): the bytes that a commitment writes, and why the log is not the tape.
- [One round](one-round.md): saving a step in one round, with witnesses.
- [Twins](twins.md): two live copies of one server.
- [Sick disks](sick-disks.md): stalled, full and damaged disks.
- [Unreadable files](unreadable-files.md): which errors are damage, and which end the process.
- [A spare fourth copy](a-spare-fourth-copy.md): why five servers wait for all after a power cut, and six do not.
- [Copied folders](copied-folders.md): telling a copy of a server's files from a power cut.
- [Second opinions](second-opinions.md): which of a leader's answers another replica confirms, and what confirming all would cost.
- [Replicas in dispute](a-tie-stops-its-shard.md): why a tie stops its shard.
- [Urgent copies](urgent-copies.md): the rate of copies for a shard that has only one.

## Storage

- [The journal's layout](journal-layout.md): tapes, against a key for each entry.
- [Sealing from memory](sealing-from-memory.md): keeping most entries off the entry log, with no change of format.
- [The cost of a due time](cost-of-a-due-time.md): a profile, and a cache of labels.
- [Walls in the shard](walls-in-the-shard.md): what has a package of its own, and what keeps the rules in one.
- [Sealed history](sealed-history.md): segments, their codec and who makes them.
- [Sorted runs](sorted-runs.md): ids, keys and commitments that pile up.
- [Cliffs](cliffs.md): filters, copies, restores, drains and searches on an old site.
- [Sealed keys](sealed-keys.md): taking old keys out of live state, and what that costs.
- [Cold loads](cold-loads.md): reading a subject's tail from the disk.
- [Snapshots and builds](snapshots-and-builds.md): what a snapshot means once the code has changed.
- [Exact snapshots](exact-snapshots.md): a state that comes back as it was.
- [Expiry](expiry.md): how old history gives way to beginnings, where its bytes lingered, and what still holds it back.
- [The pairs of version 7](pairs-of-version-7.md): the new features beside expiry, deploys and an upgrade, tried by someone who wrote none.
- [The archive](archive.md): moving history to object storage, and checking it there.

## Placement and failover

- [The control group](control-group.md): placement that no step waits for.
- [Shards](many-shards.md): how many a site has.
- [Even leaders](even-leaders.md): after a failure, and on large sites.
- [Leaders at the peak](leaders-at-the-peak.md): why they moved with no fault.
- [A quicker detector](a-quicker-detector.md): when 15 ms of silence is enough.
- [A takeover's accidents](a-takeovers-accidents.md): what filled the cores, what waited for others, and the barrier.
- [A failover at the peak](a-failover-at-the-peak.md): standbys at any rate, busy subjects' windows, and spare threads.
- [A failover soon after another](a-failover-after-another.md): what the detector should forget, heirs, and resent requests in one instalment.
- [Where the time goes](where-the-time-goes.md): a terminal's peak and failovers, beside their limits.
- [Server rooms](rooms.md): losing a whole room, and no step.
- [Peer links](peer-links.md): frames between servers, and how silence is found.
- [Leases](lease-scheme.md): who may act for a subject, and for how long.
- [Quick failover](quick-failover.md): suspecting a server before it is found silent.
- [Standbys](warm-successor.md): a successor that has its subjects loaded.
- [Standbys on disk](standbys-on-disk.md): a server that restarts warm.
- [Weighing and following](weighing-and-following.md): no encoding in a load, and budgets by kind.
- [Joining together](joining-together.md): how a restarted server opens its shards.
- [One entry](one-entry-takeover.md): the rounds between an election and a subject's first step.
- [A freeze, by stages](a-freeze-by-stages.md): what each change costs a failover, and twenty kills in a row.
- [Ready for the next failure](ready-for-the-next-failure.md): why kills in a row cost more than the first.
- [Whom to wake](whom-to-wake.md): subjects that only wait for a dead destination.
- [Repeated kills](repeated-kills.md): why later failovers took longer than the first.
- [Slow servers](slow-servers.md): finding and shedding a slow server or a stalling link.
- [Yielding](yielding.md): handing a whole shard over at once.
- [Stopping](stopping.md): a stop whose cost does not grow with the subjects.
- [Site time](site-time.md): timers that one wrong clock cannot fire.
- [Other sites](other-sites.md): reaching another site as its guest.

## Requests and handlers

- [The Python client](python-client.md): safe retries and revocations on the standard library alone.
- [Questions between subjects](questions.md): a message and two timers, late replies, and answering for a retired subject.
- [Two open bugs after a loss](two-open-bugs-after-a-loss.md): a returned reply that was lost, and stopped work that stayed open. Both are fixed.
- [A first user of jobs](a-first-user-of-jobs.md): questions and stops from the manual alone, under faults, and seven finds.
- [Finding late jobs](finding-late-jobs.md): where labels and due times live, and their indexes.
- [Stops](stops.md): telling accepted work to give up, at no cost to work that is never cancelled.
- [Mending mishaps](mending-mishaps.md): work that never started, and messages that are stuck, late or refused.
- [Request ids](request-ids.md): how ids are remembered.
- [Sending a call once](sending-once.md): one sender for targets and Go, and a guard on `net/http`.
- [Idempotency-Key](idempotency-key.md): its quoted and bare forms.
- [Late commands](late-commands.md): commands that outlive their callers.
- [Queued requests](said-to-be-queued.md): when a caller may be told that a request is queued.
- [Settlements](settlement-with-the-request.md): telling a caller the settlement with its receipt.
- [Parking](parking.md): where an item waits when its handler fails.
- [Local trials](local-trials.md): finding deadly code with no round after an ordinary failure.
- [Deadly handlers](deadly-handlers.md): handlers that hang, or kill their process.
- [Deadly states](deadly-states.md): decoders and encoders that kill theirs.
- [Reading state](reading-state.md): who builds a state for a reader.
- [Kinds in TypeScript](apps.md): child processes that keep no state.
- [Replaying a large TypeScript state](app-replays.md): why it passed for a hang.
- [The feed](site-feed.md): the order and the stream of a site's events.
- [The client's backlog](a-client-with-a-backlog.md): work that does not grow with the calls that wait.

## Commitments and actions

- [Traces](traces.md): where a caller's trace context is saved, and what that costs.
- [The commitment protocol](commitment-protocol.md): releases, outcomes and doubt.
- [Which system a call went to](which-system.md): who may close a key or be sent a repeat, and for how long.
- [Whose a chosen key is](key-homes.md): one site's, or each site's own.
- [The commitment package](a-commitment-has-one-home.md): one home for the rules, and one table.
- [Writing rows back](writing-rows-back.md): a trail of changes, and how readers find what is only in memory.
- [New subjects](new-subjects.md): what the first step costs, and a look at messages and timers.
- [Each interface beside version 6](each-interface.md): typed kinds, workers, HTTP, TLS and large states, and the gaps that showed.
- [What a key costs](what-a-key-costs.md): a quiet profile beside a plain commitment, filters, one confirmer, and the HTTP call.
- [A keyed commitment in two entries](keys-in-two-entries.md): releasing before the grant, and what proves that no call started.
- [A cold host's pace](a-cold-hosts-pace.md): beginning at the limits that other hosts have learnt.
- [Live keys](live-keys.md): what their rows cost, and why they got no table of their own.
- [Claims in batches](claims-in-batches.md): what a chosen key costs, and what is left.
- [Open commitments, written back](commitments-written-back.md): no rows until they are needed, and loads from memory.
- [Folding commitments](commitments-fold.md): a fulfilled one is read from the journal.
- [Shedding](shedding.md): the other settled ones follow after a week.
- [The order of a subject's inputs](order-of-inputs.md): what may pass the inbox, and how no queue shuts out another.
- [Retiring subjects](retiring.md): a last entry, and a tombstone.
- [Releasing again](releasing-again.md): how a commitment that never ran leaves doubt.
- [Many rulings](many-rulings.md): ruling on many doubts at once.
- [Destinations](destinations.md): a breaker for each, and one executor.
- [Long actions](long-actions.md): work that is accepted, and reported on later.
- [Breakers](breakers.md): calling a target that fails.
- [Unlike probes](unlike-probes.md): finding a sound crane when no destination is named.
- [Stated bounds](stated-bounds.md): a plain rule in place of guessing what a target can take.
- [Calls at once](calls-at-once.md): a limit that finds where a target queues.
- [Final refusals](a-proxys-refusals.md): which HTTP statuses cancel a commitment.
- [Reused connections](reusing-connections.md): what reuse gains and risks at a target.
- [Vehicles over MQTT](vehicles-over-mqtt.md): at most once for a vehicle that remembers only its latest order.

## Overload and access

- [Overload](overload.md): what a site did when offered more than it could save.
- [Commitments under overload](commitments-under-overload.md): why a busy server reads less, settles first, and leaves the surplus with its callers.
- [A starved site](a-starved-site.md): a server takes what it has lately finished.
- [Callers first](callers-first.md): pacing backlogs behind live requests.
- [Callers' shares](callers-shares.md): a share of an inbox for each caller.
- [Costly requests](costly-requests-for-many-subjects.md): a limit on like requests that run at once.
- [Open files](open-files.md): sharing out the limit of descriptors.
- [Access control](access-control.md): credentials, roles and TLS.
- [Reach](tractor-reach.md): what a stolen tractor or a web page can do.
- [A tractor's API token](a-tractors-api-token.md): who may call a tractor, offline too.

## Tractors

- [The tractor's host](tractor-host.md): one host library for servers and tractors.
- [Ids on board](tractor-ids.md): a day's request ids on a tractor.
- [Ids in blocks](ids-in-blocks.md): cheap ids for a tractor's offline requests.
- [Ids that are not on board](ids-that-a-tractor-cannot-know.md): what a tractor cannot say of a request.
- [Repairs](tractor-repairs.md): reboots, outages and damaged spools.
- [Dating by uptime](dating-by-uptime.md): the time after a reboot with no link.
- [Times set after a reboot](times-set-after-a-reboot.md): the holder moves them, since a handler that names one cannot wait for the link.
- [Deadlines in a lane](deadlines-in-a-lane.md): timers, halts and the next action with no link.
- [Dead tractors](dead-tractors.md): the job of a tractor that dies in a hand-off.
- [Reconnect storms](reconnect-storm.md): credit for uploads.
- [Pacing a storm](pacing-a-storm.md): a schedule and turns for that credit, and what a tractor's step costs.
- [Memory](tractor-memory.md): fitting a tractor into 40 MiB.

## Backup, restore and abandonment

- [Backup and restore](backup.md): a consistent cut, and work that could run twice.
- [Safe defaults for a site](safe-defaults-for-a-site.md): a backup, a founding and a relaxed rule that passed unasked.
- [Continuous backup](continuous-backup.md): backups that resume, and never end.
- [Retries across a restore](retries-across-restores.md): keeping a retry from running again.
- [The end of an echo](a-departure-handed-down.md): why only an operator ends one.
- [Abandonment](pending-work-after-an-abandonment.md): why pending work becomes an echo.
- [One record of a loss](one-record-of-a-loss.md): keys, dates and lost files wait for an operator's word.
- [Epochs after a loss](epochs-after-a-loss.md): why they go on from the clock.
- [Timelines](timelines.md): how a backup or another site shows that every disk has gone back.

## Versions

- [The image, and Kubernetes](image-and-kubernetes.md): building with no daemon, and making an eviction ask the site.
- [Upgrades](upgrades.md): versions of Tessel and of its applications.
- [Rolling upgrades](rolling-upgrades.md): two versions in one site, until the finish.
- [Three formats at once](three-formats.md): upgrading a site that never finished its last upgrade.
- [Counts of cost](counts-of-cost.md): budgets that fail a change, with no timing.
- [What version 7's fixes cost](what-version-7s-fixes-cost.md): the peak and time away, beside version 6.
- [Links only to the last release](links-only-to-the-last-release.md): what became of sites and programs before version 6.
- [What the fixes cost](what-the-fixes-cost.md): version 6 beside version 5.
- [The work that was set aside](work-set-aside.md): where it is kept, and what was carried over.
- [Old tractors](tractors-before-version-4.md): why those before version 4 are refused.
- [The first release's tractors](rulings-for-first-tractors.md): a ruling that waits for one.

## Speed

- [The first working version](first-working.md): the baseline's figures.
- [Earlier figures](earlier-figures.md): each release beside the one before.
- [Version 7 beside its aims](version-7-beside-its-aims.md): each aim, met or missed, beside version 6.
- [A step's cost](step-cost.md): outside the store.
- [Applying](applying.md): what a replica does with a batch.
- [Memory waits](memory-waits.md): a flat profile at peak.
- [Turns](turns.md): who gives subjects their turns.
- [Batches](batches.md): carrying requests from the stream to the proposal.
- [The host in batches](the-host-in-batches.md): a commitment's stages, and what each change gained.
- [The host as a state machine](the-host-as-a-state-machine.md): its packages, less garbage, takeovers in batches, and why its CPU hardly fell.
- [Fewer visits](fewer-visits.md): why fewer instructions bought nothing, a way to time small changes, and what each of eleven gave.
- [Where a commitment's CPU goes](where-a-commitment-goes.md): the whole profile, seven small gains, and the roofline.
- [Four cores at their peak](four-cores-at-their-peak.md): only CPU limits them, and what did not help.
- [The size of a crew](the-size-of-a-crew.md): when a shard's turns get another goroutine.
- [A round's cost](cost-of-a-round.md): what is paid for each round and wake-up.
- [The quiet server](the-quiet-server.md): threads that follow the load, and an idle server's wakings.
- [A commitment's cost](cost-of-a-commitment.md): slots, keys and what is left.
- [Flat records](flat-records.md): what applying costs, under one set of rules, and what still stands in the way.
- [Rows that wait](rows-that-wait.md): mail, timers and alarms that never reach the tables.
- [Slow steps](slow-steps.md): where the slowest wait.
- [Holding the peak](holding-the-peak.md): long runs on a disk.
- [Many subjects](many-subjects.md): two million in place of 200,000.
- [Other interfaces](other-interfaces.md): JSON, HTTP and timers.
- [The fleet's cost](fleet-cost.md): the whole fleet on one machine.
- [Separate machines](separate-machines.md): every run, with its commit.
- [A terminal on separate machines](a-terminal-apart.md): its storm and drain, and ten times its load.
- [Twenty servers](twenty-servers.md): a large site on one machine.
- [Other systems](peer-benchmark.md): a comparison with PostgreSQL, NATS and etcd.

## Tests and the source

- [Metrics on every host](metrics-on-every-host.md): a port for workers and tractors, counts by kind, and the dashboard.
- [Simulation](simulation.md): seeded days in one process.
- [Restores in seeded days](restores-in-seeded-days.md): judging a loss that is allowed.
- [More faults](seeded-extras.md): what the seeded days did not meet.
- [Work left undone](work-left-undone.md): what sweeps of fresh seeds found.
- [The promise checker](promise-checker.md): judging promises from a record alone.
- [The black-box check](independent-check.md): real processes under faults.
- [Kept promises](kept-promises-check.md): checking from outside that nothing is given up.
- [Other systems' faults](public-faults.md): the tests for them.
- [Silence in tesseltest](a-silent-tractor-in-tesseltest.md): how a test's tractor goes offline.
- [Chance failures](chance-failures.md): finding tests that fail now and then.
- [CI](ci-in-parallel.md): running its steps side by side.
- [One queue for CI](one-queue-for-ci.md): building once, and sharing the cores among all checks.
- [Replaying a schedule](replaying-a-schedule.md): an overlay of the runtime that makes a failure repeat.
- [Folders](folders.md): the layout and names of `internal/`.
- [The manual](the-manual.md): steps by task, and rules in the reference.

## Reviews

- [The newest code](review-findings.md): faults, changed tests and limits.
- [Applying](hot-path-review.md): batches and the store's rows.
- [The request path](request-path-review.md): from a caller to its receipt.
- [The log](second-reading-of-the-log.md): its writes, leases and standbys.
- [Quick failover](quick-failover-review.md): suspicion, backlogs and slow servers.
- [Disks and clocks](disks-clocks-and-snapshots-reviewed.md): also snapshots and access.
- [Last copies](last-copies.md): in sealed history.
- [Commitments](reviewing-new-rules.md): their newer rules.
- [Parking](parking-review.md): also late commands and deploys.
- [Hosts](host-check.md): full queues, slow links and large subjects.
- [The tractor](tractor-check.md): its runs and faults.
- [Libraries](library-duties.md): what Raft, Pebble and gRPC ask of their users.
- [The design](newcomer-and-design.md): a review, and a newcomer's walk through the manual.
- [Loosened tests](loosened-tests.md): each compared with what it replaced.
- [Tests changed for the restart rule](tests-changed-for-the-restart-rule.md): seven more, and what each demands now.
- [Narrowed promises](narrowed-promises.md): those that the manual had made weaker.
- [Limits](limits-looked-at-again.md): a second search for fixes to those that were called unavoidable.
- [The record of version 7](the-record-of-version-7.md): real processes under load and faults, checked from outside.
