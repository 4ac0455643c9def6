# After a long silence, an election ended a new message's TTL early

Status: fixed

## How it showed

Found by reading, while the simulator was given clocks that run at different rates, and then staged in a unit test. A queue was idle for an hour, and its leader's clock was slower than its followers' by one part in a thousand.
The leader confirmed a message with a TTL of 10 s, and died. The message expired after 6.4 s. The error grows with the silence: 50 parts in a million make 30 s in a week. Delays and retries' pauses go by the same clock.
It was not staged on real processes, whose monotonic clocks all run at one rate on one machine.

## Cause

A follower reads the queue's time from its leader, and carries it on by its own clock. It asks again only after it has applied an entry. If the leader died before it answered, the follower took over with all that its clock had gained during the silence.

## Fix

A reading now has a time at which it was known not to be ahead. An entry from after that takes a thousandth of the span off the reading, but never puts it before the entry.
A copy that tells its reading also tells its age, since it may lack entries that the asker has. That age is sent only under cluster version 4. Under version 3, a new leader that has just restarted can still take an old reading from a copy that lags.

Two other cures lost. To take a thousandth off as time passes, as leases do, would make a delay of 30 days 43 minutes late after an election. To ask every minute would wake every idle queue.

## Test

`queuehost`: `TestAnOldReadingOfAFastClockEndsNoTTLEarly`. `TestAnElectionAfterALongSilenceMakesNoTTLLate` guards against the first of those cures.

## Cost

A multiplication for each entry on a follower. A busy follower asks every minute, so an election can make a wait up to 60 ms longer.
