# A worker got up to twice its prefetch while other clients came and went

Status: fixed

## How it showed

An independent record of mixed clients had workers with a prefetch of 5 publish without confirms and then ack. They held up to 10 messages, in about one batch of a hundred. No fault was needed.

## Cause

While an ack waits for a publish, its consumer borrows that much prefetch, and a `Throttle` ends the loan just ahead of the ack.
A leader lets the settlements of a session that waits at the barrier apply early, and left the `Throttle` behind. So the room was given twice.

## Fix

The acks and rejects of a consumer with such a `Throttle` keep their turn, unless it is released too. Only what gives messages back has to go early.

To pass the `Throttle` early as well would not do. Every command applies again in its turn, so an older, larger count would return after all the acks had made room.

## Test

`queuehost`: `TestAcksDoNotPassTheBarrierAheadOfTheEndOfTheirLoan`.

## Cost

None. It is the leader's own decision, and needs no cluster version.
