# `migrate` moved some messages of classic queues twice, though nothing had failed.

Status: fixed

## How it showed

An independent check moved 150 classic queues of five messages from RabbitMQ 4.2.5, through another node than the queues' own. The 750 messages became 770 to 835. The repeats were marked.

## Cause

The mover cancelled its consumer, acknowledged the last window and closed the channel. The first explanation was that a close waits only for queues that still have a consumer. That is true, but it is not the whole cause.
RabbitMQ's code (`rabbit_classic_queue:settle`, `delegate:invoke_no_result`) sends an acknowledgement for a queue on another node through a helper process on that node.
Calls to the queue, and the signal that the channel has ended, go directly. Whichever of those passes the acknowledgement makes the queue take the messages back.

## What was considered

| option | result |
|---|---|
| Close without cancelling | The close then waits for the queue, but its call goes directly, so it can still pass. A further delivery may also be on its way. |
| A passive declare as a barrier | This was my first plan. The call goes directly too, and the queue even serves it ahead of acknowledgements that it has already received. |
| A consume or a get as a barrier | They go directly, and may take a message. |
| Connect to the queue's own node | It would be exact, but the operator names only some nodes, and often a balancer. |
| **Do not close the channel** | An acknowledgement is lost only if the channel ends before it arrives. |

## Fix

Each worker keeps one channel at the source, and uses it for one queue after another. When it must close that channel or its connection, it first waits until its last acknowledgement is a second old.
AMQP has no answer to an acknowledgement, so that second is a margin and no proof. A node that stalls for longer can still cause repeats, which are marked.

## Test

`interop`: `TestRabbitMQ4ClassicQueuesOfAnotherNodeMoveOnce`.

## Cost

A worker waits up to a second when it changes to another vhost, before it probes an empty queue, and at the end. Counting a queue no longer opens and closes a channel.
