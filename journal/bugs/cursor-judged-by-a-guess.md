# Another site's good cursor was refused for good

- **Found by** a model's test run on real processes.
- **How it showed.** A feed that resumed through a server which had not reached the site got `wrong_cursor`.
- **Cause.** The cursor is tied to the number of shards, and the server used its default until it had the site's map. Page tokens and searches did the same.
- **Fix.** The gateway finds a site in one place, which waits up to 2 s for its map and then says `unavailable`. Only status and `abandon` go without.
- **Cost.** A call for a site that was never reached takes 2 s to be refused.
- **Test.** `node.TestAnotherSitesCursorIsNotJudgedBeforeThatSiteIsReached`.
