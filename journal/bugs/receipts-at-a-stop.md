# Receipts that a stop dropped

A server that was told to stop gave its calls 300 ms, and nothing ended their waits for settlements. So callers whose steps were saved got `unknown` or a closed connection.
A tractor did not even give them the 300 ms.

Both now end the waits of single calls, as if their time had run out. A tractor ends its streams' waits too, which the first fix missed. A server's are left alone: the Go client goes on at another server, and gets the settlement that it asked for.
Only single calls pay for a context. A stream's wait keeps its plain timer.
