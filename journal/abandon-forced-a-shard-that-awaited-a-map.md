# `abandon` forced a shard that only waited for the control group

**Found by** a model's test run on real processes.

**How it showed.** The control group's three servers of seven came back empty. `server abandon --yes` also forced a shard whose witnesses held its last step, and that step was lost.

**Cause.** Replicas that restart together [wait for a new map](old-founders-forgot-a-later-server.md), so the shard had no leader and passed for stuck. Forcing keeps only a replica's own log.

**Fix.** The control group is forced first. The shards follow once it has given a map, or after 2 s, and each is watched for two more seconds, in which one that recovers is left alone.

**Cost.** The command takes two to four seconds longer if the control group is stuck.

**Test.** `node.TestAShardThatOnlyWaitsForTheControlGroupIsNotForced`. It checks which shards the command touches; the lost step was checked on real processes only.

**What is left.** A shard that needs longer than that, or whose control group cannot be forced, is still forced. Refusing while a replica waits for a map would close that, and was not tried. A dry run still lists such shards, which `node.TestAShardThatOnlyWaitsForTheControlGroupIsNotTakenForStuck` shows. It is expected to fail.
