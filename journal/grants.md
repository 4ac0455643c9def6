# Dead letters spend a vhost's room only from grants

## The problem

Dead letters grow, by their records and their copies, and must stop before a vhost stores three times its `max-stored-bytes`. Each node added its own recent letters to a figure that was seconds old.
So [several nodes filled the same room](bugs/several-nodes-letters-pass-a-vhosts-bound.md): three reached 4.0 times the limit, and six 5.9.

## Options

| option | verdict |
|---|---|
| An equal share for each node | It was built earlier. It kept the bound, and a lone sender among 16 nodes got 82 of 600 letters through in a minute. |
| Each node announces what it wants, and subtracts the others' wishes | By reasoning, two nodes that each want all the room stop each other for ever. |
| Charge a message for its largest form when it is published | It was not built. A backlog from before its limit has not paid, and a limit would hold fewer messages. |
| **The metadata's leader grants room on demand** | Chosen. |

## The design

- A node's grant covers what its letters have added and the figure may lack, and what they may still add. It is renewed each second while the node has any, and is good for 2 s.
- A batch of letters that lacks a grant waits for one round trip. A steady sender keeps half as much again as it has spent, and so seldom waits.
- Each answer has the figure and the sum of the other nodes' grants. Of any two nodes, the one that asked later has seen the other's grant. So their sum cannot pass the bound.
- A node forgets what it has spent only on an answer whose figure is at least 3 s younger, or up to 7 s in a cluster of very many queues. No timer does that, so an outage of the metadata frees nothing.
- The node that has waited longest goes first. Otherwise a busy node would get back, in the same request, all that it gave up.
- The table is soft state. A silent node's grant comes back after 5 s. A new leader grants nothing for 2 s, or for 5 s if some node has yet to report.
- Publishers ask for no grant, so the room below the limit is left to them.

The rule that a node adds at most the limit in four seconds is gone, with the wait for a first census. It serves only until an upgrade is finalized, since v0.5.0 grants nothing.

## Numbers

All are in simulated time.

| scene | before | with grants |
|---|---|---|
| Rejected jobs along a chain, on three and on six nodes | 4.1 and 4.2 times the limit | at most 3, in 27 runs on one to six nodes |
| A lone sender among 16 nodes, of 600 letters in a minute | 590 | 600 |
| The storm `Limits`: eight queues' letters fan out amid faults | 8 of 12 seeds pass 3 times the limit | none of 150 reaches 2.5 |

## What I guessed wrong

**That room is needed only when a letter is routed.** One seed of 138 reached 3.02 times the limit with no fault under way. Two sources had committed parcels and lost their leaders. Their grants had come back and been spent, and then the parcels were sent.
Five sources that die in turn reached 3.76. Now a parcel that is sent again needs a grant too.

It may go as far as any letter, to three times the limit. Its targets may have it already, and its source frees it only after their answer, so to hold it to its own bound could keep the room for which it waits.

**That the figure is only old.** It is also torn. The chain on three nodes passed at first, and reached 3.20 times the limit once unrelated changes had shifted its timing.
A backlog had moved on between the reports of two queues, so the figure was 1,006 KiB just after it had been 1,553, and nothing had been consumed. Grants now go by the highest figure of the last 1.5 to 3 s.
That is no proof, since every figure in that time could be torn. But letters stop when the room runs out, and the next figure is then whole.

## What it costs

- Letters that grow wait while the metadata does not answer, in a vhost with a limit. Those that only move, and all in other vhosts, do not.
- All nodes together add at most the room in about four seconds. Each used to add the limit. Room that consumers free counts up to 3 s later.

## What is left

- **Publishes take no grant.** Each node that publishes at full speed can still pass the limit by what was left, as the manual says. With grants a first publish would wait for the metadata, and an outage of that would stop publishers.
- The figure has no word from a queue that has had no leader since the metadata's leader changed. Letters can then use that queue's room too.
- A letter that goes to one queue and is mostly body never waits, as before.
