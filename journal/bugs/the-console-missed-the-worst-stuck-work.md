# The console missed the worst stuck work

**Symptom.** With over 1,000 commitments stuck, "the longest first" showed the longest of the first 1,000 in the order of shards and names. A line under the table on the Late page said so, and the Attention page did not. That is when a supervisor most needs the answer.

**Fix.** The search reads the listing to its end, and keeps the worst 200. Once it has those it asks only for older ones, so few more cross the wire. It already read all that is unsettled when little was stuck.
An index by the time of opening would make it cheap, but would cost every commitment a row.

A destination's work was in the order of shards too. It is now read whole, up to 1,000, and sorted in the browser.

**Test.** `TestConsoleFindsTheLongestStuckAmongThousandsAndSortsACranesWork`, in which the worst twelve come last in every shard, behind 3,000 others.
