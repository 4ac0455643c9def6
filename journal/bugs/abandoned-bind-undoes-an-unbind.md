# A bind or a declare whose connection had closed undid a later unbind or delete

Status: fixed

## How it showed

An independent check of clients' records found it. A bind hung on a node that was cut off, and its client dropped the connection. It bound and unbound through another node. After the heal, 45 of 100 messages of a hash exchange went to the unbound queue.
An abandoned declare likewise brought back a deleted queue. An abandoned bind of an exclusive queue ended an auto-delete exchange that had been declared since.

## Cause

Declares and binds were thought to take nothing away. So they were sent again after their client had gone, and the [fence](../fencing-commands.md) ignored them.

## Fix

No command is sent once its client has gone. The one exception is the declare of an exclusive queue, whose connection must learn the outcome to delete the queue.

For a frame that is already on its way, the fence turns a declare or a bind back if its object has been removed since, under cluster version 4. Such commands do not turn each other back, so many clients can still declare at once.
The declare of an auto-delete exchange does turn a bind back, but at most four times.

To turn back every command that is older than a second would have needed no subjects. But a leader that is a second behind would then apply nothing.

## Test

`controller`: `TestALateDeclareOrBindAppliesOnlyIfItsClientStillWaits`. `core`: `TestADeclareIsNotSentOnceItsClientHasGone`.

## Cost

These take one more round trip to the metadata's leader, and no entry: a node's first declare in a term, a declare or bind of what has just been removed, and a bind to an auto-delete exchange that has just been declared.
A declare or bind with `no-wait` may be dropped if its client hangs up without a close.
