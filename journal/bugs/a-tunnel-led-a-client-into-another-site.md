# A tunnel led a client into another site

A client that was given a forwarded port of one `tessel dev` learned the advertised addresses, which on its own machine were another `tessel dev`. Cluster, site and address all matched, so it saved steps in both.

Routes now carry the site's id. A learned server is used only while its id is that of an address that the caller gave.

- The first idea was to compare with the routes that named the server. But learned servers name each other, and those routes are kept from the first time, so a restored site would be refused for good, and a tunnel that is pointed elsewhere never noticed.
- The id of the founding outlasts a restore, which would spare clients a link. But a copy that is restored on a laptop has it too, and sites from before format 6 have none.

So after a restore a client needs one of its own addresses to answer, as it does at its start. Version 6 gives no id, and is still taken by its names: refusing it would leave a client with one address no spare link during a roll. The cost is 10 bytes in each change of routes.

**Test.** `client.TestAnAdvertisedAddressThatLeadsToAnotherSiteIsNotUsed`.
