# An outage in a drain did not put off `x-expires`

Status: fixed

## How it showed

An independent check of idle queues found it. Six nodes had 12,000 sleeping queues with an expiry of 90 s. A drain began, and all nodes were down for 30 s. 55 s after their return, between 1,182 and 1,735 queues were gone with their messages.

## Cause

Only the memory of the copies that had seen the outage said that the wait must start again. The first leader woke the seats at 800 a second, and the drain handed the shelf to a new copy before it had finished. That copy had seen nothing, and took that for good news.

## Fix

A new leader assumes an outage unless its predecessor vouches that there was none. See [the decision](../expiry-needs-proof.md).

## Test

`TestACopyThatCameAfterAnOutageKnowsOfIt`, which fails without the fix. `TestAQueueExpiresInTimeAlthoughItMoves` holds the other side. The check's own script now loses 0 of 12,000.

## Cost

A handover of a queue or shelf that can expire sends one small message to each other member. When a leader's node fails, the wait of its queues starts again, and the sleeping ones wake for that.
