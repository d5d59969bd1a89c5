# Vehicles over MQTT

## Problem

Tessel had only called HTTP stand-ins, and real vehicles speak VDA 5050 over MQTT. That protocol gives a sender nothing that Tessel's checks assume.
A vehicle compares an order only with its latest, so A, B, A drives A twice, and so does A, a restart, A. There are no replies, only whole states, and the next order erases the evidence of the last.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where it runs | A target of its own, in its own module | A performer in each server: every server would read every state, and "one order at a time" would need agreement. |
| Its memory | Tessel's unsettled commitments, listed after each connection to the broker | A disk: one more thing to lose, and it still could not know whether a published order arrived. |
| The client | paho.golang's plain client, with a loop of our own | autopaho and paho.mqtt.golang resend at QoS 1, and the latter reports success for what it drops. |
| A lost order | A doubt | Sending it again is safe only for a vehicle that keeps its `orderId` through restarts. |
| Whether a vehicle is there | A state under a second old, asked for if need be | Its `connection` topic: a will comes seconds late, and can follow the next `ONLINE`. |
| The id | 18 digits of a hash | The commitment's id is easier to read, but some vehicles take only numbers. One that follows the factsheet would change with it. |

## Traps

- **A stale last node.** After one round trip, a vehicle shows the last node and `sequenceId` of the next. Cancelled before its first node, that order has no nodes left and looks done.
  The sender knows this, but a restarted gateway does not, and it has no disk. So the fact is the last digit of the `orderId`, which the vehicle echoes. Starting the sequence at 2 would also do, but vehicles may refuse that.
- **`closed` was tempting.** A call that the gateway refused with 429, and whose answer died with a server, is known to have sent nothing, and I first answered its check `closed`.
  But Tessel takes a closed key for closed for good: a late answer can hand the release back under the same key, and a check's finding still counts after that. The gateway now reports `FAILED` with that call's token, which can end no other call.
- **Two releases blocked each other.** After a restart each listed release may have been sent. Its own call, arriving later, proves that it was not, since a release has one call.
- **A short end needs two states.** A vehicle may empty `nodeStates` before it moves `lastNodeId`. One that restarts and keeps its `orderId` may have finished, so a last node that is not the order's proves nothing.
- **A missing list is not an empty one.** A state with no `nodeStates` would read as done, so it is refused.
- **A rejection is answered and not reported**, since a report uses up a chosen key.

## Under faults

`TestNoOrderIsDrivenTwiceOrSettledFalsely` has three servers with TLS, Mosquitto 2.0.11, and vda-5050-lib 1.7.2's vehicles in both versions. Each vehicle writes down what it gets and does before it sends a state.
Servers and the gateway are killed and frozen, the broker and vehicles are killed, and links are cut, with what they held lost or delivered late. With `-vehicles 50 -rounds 4 -overlap 3 -schemas FOLDER`:

| | `-seed 2` | `-seed 3` |
| --- | --- | --- |
| Faults | 120 | 112 |
| Orders | 1,040 | 1,506 |
| Fulfilled by a report or a check | 601 | 950 |
| Cancelled: rejected, stopped at the vehicle, or an action failed, as planned | 396 | 510 |
| Doubts that needed a ruling: never driven, driven in part, finished and forgotten | 24, 12, 7 | 27, 13, 6 |

No order reached its vehicle twice, none was fulfilled unfinished, and every message fitted the official schemas of 2.1.0 and 3.0.1. CI runs 10 vehicles through each of the 11 faults, and there only the library checks the messages.

## Cost

[The figures](../docs/reference/performance.md#vehicles) are about 140 µs of CPU for each state, with its share of orders and events. In a profile, parsing is 24%, the MQTT client's reading with TLS 16%, the collector 13%, and the kernel's scheduling 8%.
Parsing and judging run on one goroutine, at about 30 µs a state, so I estimate the ceiling at 30,000 states a second. Nothing was tuned, since a terminal needs a quarter of that. The first step would be to split that goroutine by vehicle.

## Beside other features

| Beside | Test, or why none |
| --- | --- |
| A failover | The test above, with chosen keys and rivals for one vehicle |
| A move, a drain, another site, an upgrade, sealed history, retiring, handlers, TypeScript | The gateway is an ordinary target, and sees none of them. It refuses a call from another site. |
| A tractor, a full inbox | A report that is `pending` is kept, and one that is refused for now is repeated while the vehicle waits. Only the second is tested, by `TestAnEndIsKeptUntilTheSiteHasIt`. |
| A restore, an abandonment | Not run. Tessel makes no call for an echo, so nothing is sent twice, but one whose release was lost needs a ruling. |

## Cancels

A [stop](stops.md) reaches the gateway on a path of its own, and becomes `cancelOrder`.

- **The gateway answers only once a state shows the cancel.** Answering at once would be quicker, but it has no disk, and a restart would lose the cancel. So Tessel's repeats are its memory.
- **It never refuses a stop.** A `FAILED` cancel may be a repeat, or a passing mode, and a refusal would end the tries for good.
- **In version 2 a cancel stops whatever order the vehicle has.** One goes only while a fresh state shows this order at work. If the order ends first, the next could overtake the cancel, since they have different topics.
  So the next waits until a state shows the cancel, or a `stateRequest` that went behind it. I first thought of holding the order's end back from Tessel, which would outlast a restart, but a vehicle that then fell silent would be in doubt with its end known.
  A gateway that dies between that report and the echo leaves no trace of the cancel, so [each connection begins with that wait](bugs/a-dead-gateways-cancel-stopped-the-next-order.md).
- **An order that is cancelled before its first node shows the last order's node,** which proved nothing. A finished cancel now makes it ended short. The cancel's id has the order's, so a new gateway knows it too.
- **My first message had the cancel and a `stateRequest` together,** for a sure echo. All ten vehicles of vda-5050-lib crashed on it, since the library removes a finished action from the list that it is walking. The tests in memory had passed.

The run under faults now has orders that would drive for hours unless they are cancelled, and others that are cancelled at about their end. Each vehicle writes down which order a cancel struck.
With the flags above:

| | `-seed 2` | `-seed 3` |
| --- | --- | --- |
| Faults | 123 | 116 |
| Orders | 1,515 | 1,732 |
| Struck by a `cancelOrder` | 213 | 235 |
| Doubts that needed a ruling: never driven, driven in part, finished and forgotten | 35, 17, 5 | 80, 10, 10 |

No cancel struck an order that was wanted, none was driven twice or settled falsely, and every message fitted the schemas. The machine's load was over 100.
One more run of the benchmark read 8,059 states a second on 0.74 cores.

## Next

The demo shows no cancel. Order updates and horizons are still missing, so the gateway cannot keep vehicles out of each other's way.
