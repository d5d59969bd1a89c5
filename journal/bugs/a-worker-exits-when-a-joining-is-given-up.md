# A worker exited when a joining was given up

- **Found by** a model's test run on real processes.
- **How it showed.** A server joined while a founder was away. All but that founder were then abandoned. Once a second founder was back, a worker exited 1 with `this process's data is from another cluster`.
  Until then it ignored the survivor. It also exited when founders came back with old disks, though it was they that had to halt.
- **Cause.** The worker's map has the joining, so the survivors are strangers to it. It counted strangers with no regard to whether they were of its own site.
- **Fix.** A stranger with the site's own id never ends a worker. The worker begins a new lifetime, with no map, if its history gives way to the stranger's, or if it hears no server of its own history.
  The second case is for an operator who keeps the history that halted. Servers with another site id end it as before.
- **Not taken.** Swapping the map in place. Its runs, routes and cached states are all of the old history, and a new lifetime drops them in one place.
- **Tests.** `node.TestAWorkerOutlastsAnAbandonmentThatGivesUpAJoining` and `node.TestAWorkerFollowsWhicheverHistoryIsKept` failed without it. `node.TestAWorkerOfAnotherClusterIsRefused` has the other side.
