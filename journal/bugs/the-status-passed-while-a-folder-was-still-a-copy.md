# The status passed while a folder was still a copy

The manual says to move servers one at a time, and to let the status pass in between. But a copied folder noted its new origin up to 100 ms after it had told the others that it had caught up.
If it stopped in that span, as at a power cut, and the next was copied, both counted as copies and every shard waited for an operator. Nothing was lost.
I found it by asking what the black-box test does when "one away, and an old disk" follows "old disk".

The server now says that it has caught up only once the note is on its disk. Waking the writer sooner would only have narrowed the span. Writing the note in the reporter would have silenced that whenever the disk hangs.

**Cost.** A copy is `catching up` for one more report, 200 ms.

**Test.** `node.TestAFolderIsNoCopyOnceTheStatusPasses`.
