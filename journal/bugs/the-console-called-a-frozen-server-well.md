# The console called a frozen server well

**Found** by a model that used the console in a real browser. Its page said that every shard was well for 10 to 14 s after the server froze.

**Cause.** A card was marked only once its call had failed, after 10 s.

**Fix.** A card is marked as soon as its call has taken 3 s, so at most 6 s after a freeze. The call goes on.

**Cost.** A slow card now shows that mark for a moment.

**Test.** `test.TestConsoleMarksAFrozenServersPageAsOldBeforeItGivesUp`, in a browser.
