# Waits for the archive ended early, and said open

With the archive away for 3 s, many of 600 waits of 60 s ended at once, and said `OPEN` of fulfilled commitments.

A wait whose commitment needs the archive leaves its shard's watch and polls by itself. Polling had a cap of 256, meant for
waits whose time is up: the others say how their commitments were last seen. The cap did not ask whether time was left.
Now it counts and ends only waits that have none.

That alone still said `OPEN` if the archive stayed away to the end. So the watch forgets how a commitment stood once it
needs the archive, and the receipt says that it could not be read in time.
`TestWaitsForTheArchiveLastTheirTimeAndNeverSayOpen` fails without either change.
