# Other sites never found a restored site whose founders had been replaced

- **Found by** a model's test run on real processes.
- **How it showed.** A site had removed two of its three founders, and was restored on all three. Messages and calls for it waited until the other site's servers restarted.
- **Cause.** A guest dialled only the members of the map that it had. It met one stranger, which was too few to give that map up.
- **Fix.** A process that stores nothing dials every server in its settings, and counts a founder of a later era against its map even if that map has it removed.
- **Cost.** Workers and guests keep dialling the addresses of removed founders.
- **Test.** `backup.TestAnotherSiteFindsARestoredOneWhoseFoundersHadBeenReplaced`.
