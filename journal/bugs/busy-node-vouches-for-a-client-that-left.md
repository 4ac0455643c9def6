# A consumer that left a starved node overtook the messages that it had held there

Status: fixed

## How it showed

A run on 48 machines, whose hosts withheld up to 57% of the CPU, had 34 queues on which a sole consumer was led past its messages. Each had left one of two starved nodes, subscribed
elsewhere, and got later messages 1 to 3 s before the old ones came back.

## Cause

A queue holds a new consumer until the other gateways have answered a probe. A gateway answered from its loop at once, although the client's close might wait in the kernel behind unread acks,
or in the reader's goroutine. Only a standstill of the whole loop put the answer off.

The run does not show whether each close had reached its node, whose link was slow too. One that has not is the documented case of two competing consumers, and no node can tell it.

## Fix

Before it answers a probe, or starts a consumer or a get of its own, a session asks the kernel whether its clients' sockets show a hang-up (`session/deserters.go`). If one does, it waits until that client's messages have gone back.

The first fix looked only at running consumers. Four more ways to the same wrong order were closed later:

| the client | now |
|---|---|
| holds messages from `basic.get`, or from a consumer that it has cancelled | The session keeps one record for each such channel, however many gets it holds, and looks at those too. |
| sent a cancel and then hung up, and the node has read only the cancel | The wait passes from the consumer to that record. Before, it ended with the cancel. |
| has closed, but the close waits in its own kernel behind data that the node's full socket does not take | With 32 KiB unread, the node first sends a heartbeat, which a closed socket answers with a reset. That costs a live client's competitor about 25 ms and a round trip. |
| sent a get or a consume, gave up and hung up, and the node reads the request first | The request counts as late, so it takes nothing until the client has been heard. |

The look itself had a race, which failed `TestAChangeThatArrivesWithItsHangUpIsCarriedOutOnlyWithNoWait` once on a crowded machine. It asked the connection's context and then the socket.
If the reader ended both in between, neither showed the hang-up. They are now asked in the other order. That cause is inferred from the code: 3,000 further runs did not meet it.

## What remains

In each of these the node's kernel shows an open connection that answers, or cannot be asked, so the old and the new consumer compete:

- The client has not closed its socket, or the close is still on the network or in a proxy.
- The client sent `connection.close` or `channel.close` behind blocked publishes, and went elsewhere before the answer, with its socket open. [Any other close that has arrived is awaited.](closed-consumer-is-overtaken.md)
- Over 16 consumers, or over 16 other channels, of one node hold the queue's messages. They compete anyway, and the system calls must have a bound.
- The heartbeat goes unanswered for a second, and its reset comes later still.

## Tests

`queuehost`: `TestAGatewayDoesNotVouchForAClientWhoseSocketShowsAHangUp`, `TestNobodyOvertakesWhatAClientThatHungUpStillHolds` and `TestARequestThatIsReadAfterItsClientsHangUpTakesNothing`.
`gateway`: `TestAHangUpBehindAFullSocketIsUncovered`, on real sockets.
