# A bind or a declare whose connection has closed can undo a later unbind or delete

Status: fixed

## How it showed

An independent check of clients' records found it. A bind hung on a node that was cut off, and its client dropped the connection. It bound and unbound through another node. After the heal, 45 of 100 messages of a hash exchange went to the unbound queue.
An abandoned declare likewise brought back a deleted queue. An abandoned bind of an exclusive queue ended an auto-delete exchange that had been declared since.

## Cause

Declares and binds were thought to take nothing away. So they were sent again after their client had gone, and the [fence](../fencing-commands.md) ignored them.

## What was tried

A declare or bind whose client has gone is not sent again once its answer is overdue, which takes 2 s, or longer under load. That mends it for longer cuts. The one exception is the declare of an exclusive queue, whose connection must learn the outcome to delete the queue.

For a frame that is already on its way, the fence turns a declare or a bind back if its object has been removed since, under cluster version 4. Such commands do not turn each other back, so many clients can still declare at once.
The declare of an auto-delete exchange does turn a bind back, but at most four times.

To turn back every command that is older than a second would have needed no subjects. But a leader that is a second behind would then apply nothing.

At first nothing was sent once the client had gone. That [dropped binds with no fault at all](no-wait-bind-before-a-close-is-dropped.md), which was worse.

That left cuts of under 2 s, pauses, the delete of a queue that does not exist yet, and the end of an auto-delete exchange. The fence could not tell a removal just before the command from one just after it.

## Fix

The fence's moments are now readings of the leader's clock. A node whose client has gone counts back from the moment that it was told to when it read the method, and names that.
So the command yields to every removal since, and to none before. What a node reads just after a standstill counts as sent before that, and waits 200 ms for its client's close to be read. [That was too short for a busy node.](busy-nodes-pause-lets-a-bind-undo-an-unbind.md)

A delete or an unbind that finds no queue now tells the fence too. Whatever may take an auto-delete exchange's last binding turns back an earlier declare of it.

## Limits

A node does not notice a standstill of under half a second. It cannot tell that from a client whose bytes were slow to arrive. [That was mended later.](unnoticed-pause-lets-a-declare-undo-a-delete.md) A `DELETE` over HTTP that got 404 [was mended later](declare-undoes-a-delete-that-got-404.md).

## Test

`controller`: `TestALateDeclareOrBindAppliesOnlyIfItsClientStillWaits`. `core`: `TestADeclareIsNotSentOnceItsClientHasGone`, `TestADeclareThatIsAbandonedInAShortCutDoesNotUndoADelete` and `TestAnAbandonedDeclareDoesNotBringBackAnExchangeThatHasEnded`.

On three real nodes, with cuts of 0.3 and 1.1 s and pauses of 0.9 and 3.1 s, 24 of 24 abandoned binds undid an unbind before the fix, and none after it.
With no fault, 75 of 75 binds with `no-wait` applied, each straight after an unbind, whether their client closed or hung up.

## Cost

These take one more round trip to the metadata's leader, and no entry: a node's first declare in a term, a declare or bind of what has just been removed, and a subscriber's bind to an auto-delete exchange that has just been declared.
The delete of a missing queue takes two more entries, and the unbind of one takes one more. A command whose client has hung up is dropped if the metadata's leader changes meanwhile.
