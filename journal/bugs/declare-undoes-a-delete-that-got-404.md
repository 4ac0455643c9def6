# An abandoned declare or bind took effect after an HTTP `DELETE` had got 404

Status: fixed

## How it showed

By reading, in an independent review of [the fence for declares](abandoned-bind-undoes-an-unbind.md). On three real nodes, a client sent a declare or a bind to a node that was paused for 0.9 s, and hung up.
A `DELETE` through another node got 404. After the pause, 12 of 12 queues, exchanges and bindings were there.

## Cause

The API answered from a lookup, and sent no command. So the fence did not know that anybody had wanted the object gone.

## Fix

Under cluster version 4, such a `DELETE` sends a `Forestall`, which only tells the fence. It then looks again, and deletes what has come meanwhile. The delete of a missing queue over AMQP uses the same command.
A user who could not have deleted the object gets the same 404, and stops nothing.

To send the delete itself would have needed no new command. But a path has only a digest of a binding's arguments, and a condition must be checked against what was found.

## Test

`rabbit`: `TestADeleteThatFindsNothingTellsTheFenceAndLooksAgain`. `core`: `TestADeleteThatFindsNothingStopsWhatWasAbandonedIfItsUserMayDelete`.

In the real scene none of the 12 came. A declare or bind with `no-wait` that was sent after the 404 still applied. [A shorter pause is still open.](unnoticed-pause-lets-a-declare-undo-a-delete.md)

## Cost

Such a 404 takes an entry of the metadata, and a second lookup.
