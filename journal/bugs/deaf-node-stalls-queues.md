# A node whose peer port was blocked stalled every queue that it had a consumer of.

Status: fixed

## How it showed

Found by an independent tester of the fences. A firewall dropped what was sent to one node's peer port, and the node could still dial out. On 8 of its consumers' 10 queues, a get at a healthy node
hung for as long as the rule stood, and that node's publishes were nacked after 30 s. A standby consumer did not take over.

## Cause

Since [each direction has its own connection](../one-way-cuts.md), such a node can send and cannot hear. A leader spared a gateway that was not alive for as long as it spoke, which is meant for one whose disk has stalled.
This one kept repeating its requests and could never answer a probe, so the barrier never opened.

## Fix

A gateway that is not alive is spared only while it shows that it hears: it answers a probe, or reports a new result or delivery. If it speaks without that, it is probed.
It is fenced once that has gone unheeded for a second if a new consumer waits, and for 5 s otherwise. A node that is deaf to only some peers is reached through another, counts as alive, and keeps its messages.

## Test

`queuehost`: `TestAGatewayThatSpeaksButCannotHearHoldsUpNoNewConsumer`, `TestAStandbyTakesOverFromAGatewayThatSpeaksButCannotHear`, `TestAGatewayThatHearsItsLeaderThroughAnotherNodeKeepsItsMessages`.

## Cost

A node whose disk has stalled gets some more probes. If it also shows no sign of one for a second while a new consumer waits, it is fenced, and its messages are repeated with the flag.

## Attack

By an independent tester, at `d512050`. It held on three and five nodes, with drops and resets, with a node deaf to only some peers, and with two deaf nodes: every queue with a majority answered a get within about 2 s, or 6 s where large packets were lost. A node with a stalled disk was fenced as often as before the fix.
