# Routing under a lease

## The problem

A gateway routes from its own copy of an exchange's bindings. If a client binds a queue, is answered, and then
publishes through another node whose copy is old, the message reaches no queue and is still confirmed. Nothing later
can notice.

Old knowledge of a *queue* is harmless, because a deleted queue is sealed in its own log and refuses the publish. So
queue records are cached with no lease at all, and keep working while the metadata has no majority. Only exchanges need
more.

## Options

Compared by reasoning; only the last was built.

| option | why not |
|---|---|
| ask the metadata for each publish | a round trip and a commit for each message |
| push to every node, and do not wait | the lost message above |
| push to every node, and wait for all | one dead node stops every bind, and every node holds every binding |
| revoke the lease on each change, and fetch again | binding 12,000 queues one by one would send 72 million bindings to each holder |
| **a lease, kept current by deltas** | |

## How it works

- A lease lasts 5 s from when the gateway **asked**, on its own clock. The leader honours it for 5.25 s from when it
  granted. Only the clocks' rates matter.
- A grant is made behind a barrier entry. So the granter still led after the gateway started its clock, and a later
  leader that waits one lease has outlasted it.
- A lease in use is renewed after 1.25 s, which leaves time for an election. An unused one lapses, and costs nothing.
- Each exchange has a version that is in the log. A renewal at the current version carries no bindings, also across a
  change of leader.
- A change goes to the holders as "from version, to version". A holder that missed one drops its copy. Either way it
  acknowledges, which promises never to use an older version, not even from a grant that is still on its way.
- The bind is answered when every holder has acknowledged or expired. A repeated bind changes nothing but waits too,
  since the first may still be waiting.
- A new leader holds back binds, unbinds and exchange deletions for one lease, and the deletion of a queue only if it
  had bindings. One bit in the log says whether any lease was ever granted, so a cluster that uses only the default
  exchange never waits.

## The price

A bind waits up to 5.25 s if a node that used that exchange has just died, or after a change of metadata leader. Without
a metadata majority, publishes through exchanges are refused after at most 5 s. The absence of an exchange is not
leased, so an alternate exchange that does not exist costs a barrier each time it is looked for.

## A million bindings

An exchange could have 250,000, since the leader encoded all of them for a grant in one turn. Four things stood in the way of a million.

| | before | now |
|---|---|---|
| a grant | one CBOR message, made on the loop, and a copy of it for each asker | the leader freezes the bindings for the asker, which fetches their stored bytes in pages of 1 MiB. A new leader has not frozen them, so the asker begins again |
| a renewal while bindings change | named an older version, and so was sent all bindings. If that overtook the changes, the index was built anew | the leader sends the pending changes first, and then only the version. A holder that those do not bring there drops its copy, and asks again |
| the index of a topic exchange | a map in each node of the trie, and a position for each binding | one map of edges, and positions only where a key has more than eight bindings |
| the deletion of the exchange | decoded and weighed each binding | the exchange keeps the sum of the weights, and one pass removes the links: 131 ms for a million queues, on two shared cores |

These are three runs of `drover-lab devices bindings` on a quiet 32-core machine. The host withheld about 300 s of CPU in each of the first two of this tree, which also had four cores against eight.

| | v0.5.0, 240,000 bindings | this tree, 1,000,000 |
|---|---|---|
| the first publish | 0.95, 1.25, 0.88 s | 3.2, 1.6, 1.8 s |
| the longest that others waited for the metadata meanwhile | 148, 219, 175 ms | 88, 20, 70 ms |
| the holder's resident memory grew by | 200, 213, 200 MiB | 409, -38, 387 MiB |
| a further bind and a publish by it, median | 2.0, 3.1, 2.1 ms | 2.1, 1.8, 1.8 ms |
| others' wait during the exchange's deletion | 257, 306, 232 ms | 247, 232, 161 ms |

The four changes were not timed one by one.

What is left: **each cell that publishes through the exchange has its own index,** with about five objects for a binding. A holder that misses a change, as it may when the leader dies, fetches all again, and its publishes wait meanwhile.
An index without pointers that the cells share, like [that of the users](half-a-million-users.md), would cure both. It was not built.

## Why a new binding still waits for a dead node

A bind is answered only when no node can confirm a message that misses it. A silent holder may be alive and cut off from the leader only.
It can confirm a message by itself if its old bindings route that nowhere, and with the help of other queues' nodes if they route it elsewhere. Nobody who knows of the bind takes part in either.
So the bind must wait for as long as such a node may go on without hearing from the metadata. That time is also how long publishers survive an election.
Only a shorter lease shortens the wait, and it stops every publisher in each election that outlasts it.

[The bug's page](bugs/new-binding-waits-for-a-dead-node.md) shows why a refused connection is no proof of death. To have queues check the version of the route would not do either, since the lost message reaches no queue that knows better.
The wait comes once for each death, ends at most 5.25 s after it, and only concerns exchanges that the dead node was using.

## How we know

`TestNoStaleRouteUnderFaults` in `internal/control/controller` loses 5% of all frames and cuts off nodes and leaders, which go
on believing that they lead. Every 40 ms it checks that each node with a valid lease has each binding that was ever
answered. `TestBindIsAnsweredOnceHoldersKnow` makes 100 binds in a row against a live holder, in under a simulated
second and without the holder rebuilding its index. Clocks that run at different rates are not tested.
