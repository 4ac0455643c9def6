# A bind or a declare whose connection has closed can undo a later unbind or delete

Status: open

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

## What is left

- The command still applies after a cut that ends before it is overdue, or if a paused node reads it only when it resumes.
- A frame that is on its way is not turned back by a delete of a queue that does not exist yet, since that sends no command. Nor is it by the end of an auto-delete exchange with its last binding. An independent check brought such an exchange back in 9 of 16 tries.

The fence cannot tell a removal that came just before the command from one that came just after it, because a node learns the leader's moment only by being turned back. A cure needs a moment that is fresh when the method is read.

## Test

`controller`: `TestALateDeclareOrBindAppliesOnlyIfItsClientStillWaits`. `core`: `TestADeclareIsNotSentOnceItsClientHasGone`, and `TestADeclareThatIsAbandonedInAShortCutDoesNotUndoADelete`, which is expected to fail.

## Cost

These take one more round trip to the metadata's leader, and no entry: a node's first declare in a term, a declare or bind of what has just been removed, and a bind to an auto-delete exchange that has just been declared.
