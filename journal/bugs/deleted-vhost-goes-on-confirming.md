# The queue of a deleted vhost went on confirming beyond a partition, after the vhost had been made again

Status: fixed

## How it showed

Two of a queue's three copies were cut off. The vhost was deleted and made again, with its queue. 100 messages that were then confirmed on the far side were erased after the heal.

## Cause

To delete a vhost removed its queues' records without sealing the queues.

## Fix

The deletion shuts the vhost's users out, seals and deletes each durable queue, and only then removes the vhost ([broker/vhost.go](../../internal/frontend/broker/vhost.go)).
If a queue does not answer within 20 s, the deletion stops there, names it, and can be repeated.

## Test

`sim`: `TestAVHostIsNotDeletedWhileItsQueueCanGoOnConfirming`.

## Cost

A vhost cannot be deleted while one of its durable queues has no majority in reach, and is then left without its permissions and some of its queues. A deletion takes three commits for each queue.

## Attack

An independent check saw the test fail when the queues were not sealed first, and reran the scene, which passes. On real processes a vhost of 8,000 queues was deleted in 1.2 s.
