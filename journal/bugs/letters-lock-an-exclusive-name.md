# An exclusive queue whose dead letters could not leave kept its name locked, even against an administrator

Status: fixed

## How it showed

An exclusive queue's dead-letter queue was full or down when its connection closed. The application reconnected, and got 405 for every declare. So did every delete.

## Cause

The closed connection [waited for the letters](letters-die-with-their-queue.md) before it deleted the queue, and owned it meanwhile.

## Fix

The connection no longer waits. A queue that has letters drops its other messages, and ends by itself once they have left, as an auto-delete queue does. The metadata marks it as *abandoned*, and removes its bindings
([meta/abandon.go](../../internal/control/meta/abandon.go)). The next exclusive declare of the name takes the queue over, with any arguments but other priorities, and the letters go on waiting in it.
A delete treats it like any queue with letters. To all other methods it is not there. It no longer goes with its former owner's node, unless its copy is there.

To rename the queue would free the name for every kind of declare. But nodes learn only from a queue's seal that a name has ended, so they would go on confirming into it.

## Test

`broker`: `TestAnExclusiveQueueCanBeDeclaredAgainWhileItsLettersAreStuck`, `TestAnAbandonedExclusiveQueueCanBeDeleted` and `TestAnAbandonedExclusiveQueueEndsOnceItsLettersHaveLeft`.

## Cost

The formats of a queue's record and of a seal have changed. A declare that is not exclusive still gets 405 until the letters have left, or somebody deletes the queue.

## Attack

By an independent tester, at `8c08065`. 300 quick closes and declares over three nodes lost and repeated no letter, and 20 takeovers got their new arguments. But an abandoned queue confirms mandatory publishes to its name, and its next owner gets them.
