# Faults that the console showed an operator

- It took one page of the API for fifty entries. Large entries make a page short, so paging skipped the rest. It now reads until it has them.
- Each site's poll redrew the one card, and so cleared the mark that the page's own server was gone.
- A restarted server gave its own start as the time at which it last heard a tractor. The status now says when that is all that it knows.
- A tractor's own page looked live while it was offline. It learns that from its read of the site failing, so it needs no new call.
- A search took only one reading of what was pasted. It now tries the literal one first, since names and keys may hold slashes and spaces.

Two things were left. A tractor that was taken over leaves the list once every server has restarted, since nothing stored names it any more.
A commitment with a chosen key is not found by its id alone, since no index has that.
