# Lists of clients left out a paused node without a word

Status: fixed

## How it showed

An independent review of the console paused a node. All of 135 lists answered 200 without its connection, and the page showed no notice.

## Cause

`API.clients` dropped the names of silent nodes for a list, and nodes that were known to be down were never noted.

## Fix

Every answer that rests on such a list names those nodes in the header `Drover-Left-Out`, and the page shows them. The body keeps RabbitMQ's shape.

## Test

`interop`: `TestTheConsoleShowsWhatIsKnown`, scene `theQueuesOfADeadNodeAreNamed`.

## Cost

None.
