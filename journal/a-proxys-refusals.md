# Which refusals are final

## Problem

On real processes, 1,000 commitments waited for a target whose proxy then answered 404 for 15 s, as one does that is up before its route. All 1,000 were cancelled for good, and no log, metric or status said so.

## Options

| Option | |
| --- | --- |
| Advise `try_later: [404]` | It worked, and only for those who had read that before the outage. |
| Hold back after a run of cancellations | The run is already lost, and so is every probe. Not built. |
| Try every 4xx again | A target needs some way to say "never" that works with no setting. Not built. |
| Try again those that a proxy gives for every call: 400, 404, 405, 421 and 426 | Chosen. `cancel_on` makes any of them final. All 1,000 are now fulfilled. |

## Behind nginx

`builtin.TestNoUsualMistakeInAProxyCancelsACommitment` runs a real one with 18 mistakes. None cancels.

| Mistake | Answer | The commitment |
| --- | --- | --- |
| No route, or a file in its place | 404, 405 | Stays open |
| Plain HTTP to a TLS port; a client certificate is wanted | 400 | Stays open |
| A barred address, or a password | 403, 401 | Stays open |
| TLS to a plain port, another's certificate, a refused name, an old TLS | A failed handshake | Stays open |
| Nothing behind it, or TLS to a plain upstream | 502 | In doubt |
| A redirect to TLS; a hang-up | 301, none | In doubt |

A 502 or a hang-up can also follow a call that was carried out, and so can some redirects. The breaker keeps those doubts to its probes.

## Cost

A target that means "this payload is bad" by 400 now has it tried every 30 s until someone cancels it or sets `cancel_on`. The status names it after 10 s.
A proxy whose limit on bodies is too low still cancels by 413, since that is about the payload. Ten in a row raise an alert.
