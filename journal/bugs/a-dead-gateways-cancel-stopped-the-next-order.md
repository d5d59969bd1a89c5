# A dead gateway's cancel stopped the next order

In VDA 5050 version 2, `cancelOrder` names no order. The gateway sent one, the vehicle finished before it came, the gateway reported that and died.
Its successor looked for cancels among the unsettled commitments, found none, and sent the next order. That has another topic, so a broker may deliver it first, and the cancel then stops work that is wanted.

**Found** by reasoning, when cancels were built. `gateway.TestNoOrderOvertakesTheCancelOfAGatewayThatDied` holds the instant actions back, and the next order left at once.

| Fix | Verdict |
| --- | --- |
| Hold the order's end back until the cancel is echoed. | A vehicle that then fell silent would be in doubt with its end known. |
| List the cancelled commitments that were settled lately. | A listing of all settled ones, and a guess at "lately". |
| Take it that each vehicle has a cancel on its way, at each connection to the broker. | Chosen. A `stateRequest` goes behind it, and its echo frees the vehicle. This replaces the special case for listed commitments, and covers a rival gateway that had the broker meanwhile. |

**Cost.** One round trip before each vehicle's first order on a connection. An order already needed it if the last state was over a second old.
A vehicle that lists no `stateRequest` waits 10 s, counted from the first request. That is twice the expiry of a message at the broker.

**A trap.** The gateway waited with no limit for a vehicle that had ever shown any instant action. One that lists cancels, and answers a `stateRequest` without listing it, would now have had no order after a reconnection.
So only a listed `stateRequest` lifts the limit, and an earlier gateway's counts too.

**What is left** is in [the failure model](../../docs/failure-model.md#calls-to-outside-systems). To a new gateway, a vehicle that lists no requests looks just like one whose requests are all held up.
Waiting for ever would shut the first sort out. After the 10 s, a cancel is still alive only if something has ignored its expiry.
