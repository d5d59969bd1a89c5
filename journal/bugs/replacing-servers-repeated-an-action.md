# Changing a `url` by replacing servers repeated an action

- **Found by** a model's test run on real processes, after [the last fix](a-changed-query-or-check-url-repeated-an-action.md).
- **How it showed.** New servers joined with another system's `url`, or the old ones came back with it on empty disks. That system called a key in doubt closed, and the lift was done again.
- **Cause.** Two addresses counted as one system if no server had left either. A new disk has left nothing.
- **Fix.** They now count so only if each is one host's alone. An address that hosts share is the site's, and another beside it may be a change.
- **Not taken.** Forgetting a removed server's addresses would leave the hole open while old and new servers both run.
- **Cost.** Where some hosts share an address and others reach the same system by another, a doubt that crosses between them stays until `moved_from` or a person ends it.
- **What stays.** If no two hosts are known to share an address, nothing tells a change from one more proxy: `node.TestANewServerWithAnotherSystemRepeatsNoCallWhereEachHasItsOwnURL`. Trusting no other address [was tried](a-changed-url-repeated-an-action.md).
- **Test.** `node.TestANewServerWithAnotherURLRepeatsNoCall`.
