# In a vhost at its `max-stored-bytes`, letters that had to pass through retry queues to another queue stopped until the limit was raised

Status: fixed

## How it showed

Found by an independent tester of [an earlier fix](small-letters-stall-a-vhost.md). A vhost was filled to its limit of 2 MiB, and a consumer rejected everything. The letters went by a fanout to four queues with a TTL, and from there to a consumer.
On real nodes none of 8,192 arrived until the limit was raised. One retry queue stalled too, if the dead-letter policies were set only after the backlog had been published.

None was lost. In one of the tester's runs only 22,681 of 61,681 had arrived when it ended, 55 s after the raise. Most of them wait out a TTL of 45 s only after the raise.
In a rerun that waited longer, 6,788 had arrived after 45 s, with the other 54,893 in the retry queue, and all had after 55 s.

## Cause

The room that a publish keeps for its deaths is for one copy, and is kept only if its queue has a dead-letter exchange by then. So first deaths could take the vhost to twice its limit.
Every stored message was then a letter that needed more room.

## Fix

Each further record in a letter's `x-death` lets it go an eighth of the limit further, up to three times the limit ([broker/growth.go](../../internal/frontend/courier/growth.go)).
So the letters of one step cannot take the room of the next, in a chain of up to nine deaths. First deaths stop where they did, since a lower mark would stall a retry loop sooner.

A letter that waits in line behind a first death gains nothing. That is [still open](retries-stall-a-full-vhost.md).

## Test

`broker`: `TestRetriesThatFanOutGetThroughAVHostThatTheyFill` and `TestABacklogGetsThroughAChainOfDelaysThatWasSetUpAfterIt`. Without the fix nothing arrives in either.
`TestForgedDeathsTakeAVHostToThreeTimesItsLimitAtMost` guards the bound.

On real nodes the tester's three scenes with a fanout now pass. The one with the late policy still fails by its own clock: 31,963 of 61,681 had arrived when it gave up after 200 s, and more were coming.
About 9,000 fit in the retry queue at a time, and each waits there for 45 s. In a rerun that waited longer, all arrived in 338 s with the limit unchanged.

## Cost

Letters that have died more than once, or claim to have, can take a vhost to three times its limit, where it was twice. No format has changed.

## Attack

By an independent tester, at `858eb14`. The finder's fanout to eight retry queues got through with the limit unchanged, and 13 malformed or huge `x-death` headers crashed nothing. Forged deaths that fanned out from one queue stopped below three times the limit; from three queues at once they reached 3.7 times, as they did before the fix, which is the documented overshoot of several nodes, and every copy arrived.
