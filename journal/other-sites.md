# Reaching another site as its guest

## The problem

A server must forward requests and reads for another site, deliver messages there, pass on an operator's commands, and sometimes run
one of that site's subjects. Each needs to find the right leader and to ride out that site's failovers.

## Options

Neither of the first two was built, so there are no figures for them.

- **Proxy through the public API.** It covers requests and reads, but messages between subjects and hosting would each need a further,
  private service, with its own retry rules.
- **One mesh for the whole cluster.** Every one of 120 servers would exchange 20 heartbeats a second with every other, always, and a
  slow link between sites would look like a failure inside one.
- **Join the other site as a worker.** A worker already does all four things, stores nothing and only dials out.

## What was chosen

The third. A server starts a guest in a site when it first has something for it, so sites that never talk cost each other nothing. A
guest is never chosen for a vacant subject and never counts as a witness of silence, so a cut between sites can only affect subjects
that an operator pinned to it. It took about a hundred lines and no new message.

The cost is that a guest stays once it has started, with a link to each server of that site, and that each config must name the other
sites' founders and shard counts.
