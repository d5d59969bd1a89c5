# Hosts of one kind that differ in their commands

A second team's worker named its kind `job` too. Twelve of the first team's next twenty jobs were placed there and refused as `unknown_command`, which the journal keeps for good.
The status said that all was well. A deployment that adds a command has the same window.

Hosts now announce their commands. A subject with no holder is placed among the hosts that have its request's command. A host that lacks a command which another has refuses it as `no_host`, with no entry.

The first try asked the host's own view of the site, and failed its test: workers hear only servers. So servers pass on what their workers can do.
A check in the dispatcher would have needed no such message, but only the holder sees every request, whichever way it came.

Handing the subject over to a host with the command was not built. Two teams' requests would move it to and fro, with two entries each time, and the other host often cannot read its events.
A host of version 4 announces no commands, so it counts as having all for placement, and none for a refusal.

## With every worker dead

Only a wake listed a subject that had no host. So a site whose callers were all being refused said that all was well. Placing now lists it, whatever asked.
Listing every refusal would let one misspelt kind page an operator, so a request counts only if its subject has a journal or its kind has had a host.
