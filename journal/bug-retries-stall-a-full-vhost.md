# In a vhost at its `max-stored-bytes`, letters that fan out to retry queues stop until the limit is raised

Status: open

## How it showed

Found by an independent tester of [an earlier fix](bug-small-letters-stall-a-vhost.md). A vhost was filled to its limit of 2 MiB, and a consumer rejected everything. The letters went by a fanout to four queues with a TTL, and from there to a consumer.
On real nodes none of 8,192 arrived until the limit was raised. None was lost. One retry queue stalled too, if the dead-letter policies were set only after the backlog had been published.

## Cause

The room that a publish keeps for its deaths is for one copy, and is kept only if its queue has a dead-letter exchange by then. So first deaths can take the vhost to twice its limit.
Every stored message is then a letter that needs more room.

## Fix

None yet. Raise the limit. Both of these were worked out on paper only:

| option | why not yet |
|---|---|
| Stop letters for queues that dead-letter in turn at a lower mark | A retry loop has only such queues, so it would stall sooner than now. |
| Let the last step pass twice the limit | It helps only where there are two steps. |

## Test

`broker`: `TestRetriesThatFanOutGetThroughAVHostThatTheyFill`, which is expected to fail.

## Cost

None.
