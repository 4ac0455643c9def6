# Any user could take every node past its memory limit, with consumers that never read.

Status: fixed

## How it showed

One client started 2,000 consumers, read nothing, and published empty messages. Under a limit of 1 GiB the nodes now peak at 660 to 780 MiB.

## Cause

Each consumer was assigned a window of thousands of messages, in the memory of every copy, and nothing bounded the consumers together.

## Fix

Once a node holds 262,144 deliveries, its leaders assign no more to a gateway that is behind. [held-for-clients.md](../held-for-clients.md) has the options.

## Test

`queuehost`: `TestConsumersThatDoNotReadAreAssignedNoMoreThanTheirGatewayTakes`.

## Cost

Past that bound, consumers that share a queue and a node with one that does not read wait too.
