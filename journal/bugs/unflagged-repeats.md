# After a freeze or a short cut of its node, a consumer got messages unflagged that another had already acked.

Status: fixed

## How it showed

An independent check saw hundreds in each run. A cut of 1.5 s was enough, with no freeze: 40 of 40.

## Cause

A delivery kept its flag however long it had been on its way, although the queue might have taken it back meanwhile.

## Fix

An unflagged delivery is written only under a lease, and the queue repeats a message only once that has ended. [delivery-leases.md](../delivery-leases.md) has the options.
The lease rests on the log and not on noticing a stall, so it covers cuts too.

## Test

`queuehost`: `TestALeaseEndsBeforeItsMessageIsRepeated`, `TestADeposedLeaderExtendsNoLease`. The simulator checks every delivery against the leases.

## Cost

What a dead node held comes again up to 1.5 s later.

## Attack

An independent check cut one direction and both, and found no unflagged repeat: see [test-changes.md](../test-changes.md). It did find [some that waited in a kernel](repeat-passes-a-socket.md).

By an independent tester, at `3dd5a69`. The burst that an earlier tester saw was very probably its checker's order of reading. In five captured storms (214,699 deliveries, one with that tester's script and seed) no unflagged repeat was on the wire, while one storm showed five by time of reading: a closing consumer's thread read its unflagged copies late, and the one that was traced was 2 ms ahead of its repeat on the wire. The original run has no capture, so it cannot itself be judged.
