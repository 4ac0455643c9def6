# A key can have two holders or lose its order, and a short cut repeats acked messages

Status: open

## How it showed

- After a node's pause, its worker and another hold messages of one key.
- A new binding of a hash exchange moves keys to a queue that is empty, so later messages pass earlier ones.
- A cut of a second or two [repeats acked messages](../promises-that-conflict.md#an-ack-in-a-short-cut), flagged.

## Cause

A paused node cannot be told from a dead one, and its worker does not learn at once that its job was taken back. The ring of a hash exchange changes at once, and knows nothing of backlogs.

## Two holders have no cure

A worker has a key's message, and its node falls silent. In one run the machine has died, together with the worker. In another the node is paused, and the worker goes on, without heartbeats. The other nodes see the same in both.
If they never pass the key on, the first run stops that key for ever. If they do so at some time, the second run has two holders, and nothing can reach the first, whose only socket leads to the paused node.
To close its channel when the node returns would tell it, but too late, and would end every worker's channel at each such pause.

## The hash exchange

These cures were weighed, and none was built.

| cure | why not |
|---|---|
| The binding takes effect once the other queues are empty | Under steady load they never are. |
| The new queue delivers nothing until the others have finished what they had at the bind | One queue without a consumer stops the new one for ever. A queue that is added to relieve a backlog would idle until that is gone. |
| It holds back only the keys that an older queue still has | That is right. But a queue knows no key of a message that it has not reached, so each bind would read every backlog, and the queues would have to tell each other of each key. |

Riding out cuts was tried, and slowed every failover.

## Tests

`broker.TestABindKeepsTheOrderOfAHashedKey` and `broker.TestTwoWorkersNeverHoldOneKey`.
