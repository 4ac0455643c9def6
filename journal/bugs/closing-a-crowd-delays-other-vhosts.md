# Closing a channel with thousands of consumers holds up other vhosts

Status: open

## How it showed

[The work on crowds of consumers](../crowds-of-consumers.md#what-is-left) left it, and it was timed again at `f017a512`, on three real nodes of a loaded machine.
One channel had 24,000 consumers, which held 240,000 messages. When it closed, another vhost waited 0.60, 0.64 and 0.67 s for a confirm. In the 3 s before each close its longest wait was 0.03 s at most.

## Cause

A close ends all of its consumers in one turn of the loop, and each queue applies those commands together. Only the node's memory bounds a channel's consumers, so the wait can be longer still.

## Fix

None was built. The commands apply together so that the messages go back in their order. To spread them over turns, the queue would have to deliver nothing until the last has come.

## Test

`broker`: `TestClosingACrowdOfConsumersTakesManyTurns` is expected to fail. One turn ends 8,000 consumers.
