# An abandoned exclusive queue took messages by its name, and gave them to its next owner

Status: fixed

## How it showed

Found by an independent tester of [the fix that abandons such queues](letters-lock-an-exclusive-name.md). An exclusive queue's connection had closed while a dead letter waited. A passive declare gave 404,
but a mandatory message for its name was confirmed and not returned, 9 times of 9. The next connection to declare the name, of any user, found those messages.

The copy also stayed on the former owner's node. When that died, publishes waited for 30 s and were nacked, and the new owner lost its queue.

## Cause

Only methods looked at the record's mark. Routing by name did not, and nodes cache records, so it could not have been enough. The queue itself went on taking messages.

## Fix

From the seal that keeps its letters until it is declared again, the queue answers each message with `Abandoned`. A publisher takes that as no route. A dead letter is routed again, and finds no queue of that name.
A declare of an exclusive queue therefore waits for the queue itself, and is not answered from the metadata. A takeover moves the copy to the new owner's node, as any other move would.

The mark outlasts a restart. A crash just after a takeover may lose the declare, as it may any last entry of a temporary queue, so a consume or a get lifts the mark too.

## Test

`queue`: `TestAQueueStaysAbandonedThroughARestartUntilAnOwnerUsesIt`. `broker`: `TestAnAbandonedExclusiveQueueTakesNoMessages` and `TestADeadLetterFindsNoRouteToAnAbandonedExclusiveQueue`. `core`: `TestAnExclusiveQueueThatIsTakenOverOutlivesItsFormerOwnersNode`.

## Cost

A snapshot has a new flag, and a result a new code. A takeover from another node costs a move. To declare an exclusive queue again waits, for up to 30 s, while its copy does not answer.

## Attack

By an independent tester, at `d512050`. Only the original script was run again: none of 18 publishes was taken. Restarts and takeovers under faults were not tried.

By an independent tester, at `57976e6`. It held through 90 takeovers across three nodes with mandatory publishes before and after each, takeovers with the old node killed, stopped or paused, and six kills just after a takeover. After a crash or an orderly restart of its node, an abandoned queue still returned messages, and its next owner got only its own.
