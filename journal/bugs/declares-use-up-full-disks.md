# Declares used up the last room on full disks, and the metadata then stopped until the disks were enlarged

Status: fixed

## How it showed

Found by an independent tester of the [loans of room](one-vhost-fills-the-disks.md). A publisher filled three disks of 200 MiB, and clients then declared about 6,000 queues. On disks of 10 GiB, 1,619 queues with large arguments were enough.
The metadata then had no leader, so the backlog could be neither consumed nor deleted. No message was lost. For queues this came with the loans, and for exchanges it was older.

## Cause

Nothing that grows the catalog asked for room. Its records stay live, so they took the log's reserve, which is meant for records that soon die.

## Fix

Unless a majority of its voters has room, the metadata's leader puts a bound in each entry: an eighth of what the fullest live disk has free ([controller/propose.go](../../internal/control/controller/propose.go)).
A new queue, exchange, binding or policy is refused if the catalog is over that bound, with the usual margin for small vhosts. The refusal names the node, and says what ends it. Redeclares and deletes are not checked.
An AMQP client gets 541, as it does when no node can take a queue, since it should try again. The first version gave 406, which seed 4 of `TestSickDisks` rejected.

The bound is on the whole catalog, and not on its growth, since every snapshot writes all of it again. So it needs no memory of when the alarm began. The policies of an import are checked together, before it begins.

While a majority of the voters has room there is no bound, or one full disk would refuse the declares of the whole cluster. That one node can still run out of room, and the others go on without it.

## Test

`sim`: `TestTheCatalogLeavesFullDisksTheRoomToDeleteABacklog`, for each of the four kinds. All fail without the fix, and the first three by the hang.
On real nodes, the declares are now refused after 849 queues or 3,217 exchanges on 200 MiB, and after 444 large queues on 10 GiB. The backlog was then deleted each time.

## Cost

On full disks, a catalog of more than about 100 MiB cannot grow at all, and on a disk of 200 MiB one of about 1 MiB. That holds for temporary queues and for an operator's new policy too. A refused client loses its connection. The format of the metadata is now 10.

## Attack

By an independent tester, at `ae7e48a`. On three real nodes whose disks of 200 MiB a publisher had filled, declares were refused with 541 after 717 queues, and the backlog was then deleted. With one, two and then all three disks filled by another program, redeclares, a repeated policy, and a few new exchanges, bindings, policies and exclusive queues all passed, and so did the delete. The older build refused the exclusive queue on three full disks. Redeclares were not tried after the bound had been reached.
