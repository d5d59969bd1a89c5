# A share of an inbox for each caller

Order is kept by sender, and each request with an id of its own is a sender. Room was shared out the same way, so one caller could take it all.
In a test, one machine queued 16 requests of nearly 1 MiB for an offline tractor, which is the whole inbox. It now gets 8, through any server, and two other callers still find room.

## Who is a caller

| Option | Outcome |
| --- | --- |
| Make the caller the sender. | One failed request would hold up all its others, which [parking](parking.md) rejected. So room and order have different keys. |
| A lane or a connection | A caller has as many as it likes. |
| A credential's name, or else the IP address | Chosen. What a tractor forwards counts under its subject. |

The server that takes a request overwrites `caller`, so it cannot be claimed. It is a digest of 8 bytes, made once for each connection. A name would cost an allocation
in each forwarded request, and show addresses to readers. Every request carries it, since one to a tractor passes through the inbox unasked.

## What is counted

- A share includes parked requests. With a separate, larger share for those, one caller's tries could all return to the inbox at once and fill it.
  The price is that a caller with 5,000 failing requests can queue no more there until they run, expire or are discarded.
- Two callers' halves would leave messages nothing, so requests together get three quarters.
- Counts are rows, updated as items come and go. The index by sender is scanned for each new item of a long inbox, which would be 5,000 rows for each refusal.
- Requests that the first release queued have no caller and are not counted, so its rows and verdicts stand with no gate.

None of the other options was built or timed.
