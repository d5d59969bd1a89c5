# A killed feed left drafts of its cursor

**Found by** a model that tested the commands.

**How it showed.** `.partial` files gathered beside the file of `feed --cursor-file`.

**Cause.** Each cursor is written under a random name, and then renamed. A kill between the two left a file that no later run looked for.

**Fix.** The feed removes its own cursor's drafts when it starts. Other commands write a file once, and two may rightly write it at the same time, so they remove none.

**Cost.** A second feed on one cursor file can make the first fail. They spoiled each other's cursor already.

**Test.** `test.TestAFeedRemovesTheDraftsOfItsCursorThatAKillLeft` failed without the fix.
