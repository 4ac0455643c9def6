# A TTL ended early, because another idle queue set the shelf's clock

Status: fixed

## How it showed

An independent check of idle queues found it. Three nodes with 1,700 queues were all down for 60 s. Later 200 queues got a message with a TTL of 60 s, fell asleep, and all nodes restarted at once. All 200 messages were gone 18 s after they had been sent. The timed message stood behind another, or a worker held it.

## Cause

After a restart of all its copies, a shelf timed the outage from the last stamp of one seat: that with the earliest deadline, or else the first. A plain queue that is awake at a restart loses that time and makes no new stamp. Its stamp then says that more time has passed than the shelf's clock should show, and every seat was given the difference.

## Fix

A shelf reads no seat's stamp. Each copy already had a mark, which ties the shelf's clock to its own machine's uptime, and the new leader takes the greatest of those lower bounds. The code that restated a stamp for the shelf is gone.

## Test

`TestTimeThatAnotherSeatHasLostEndsNoTTLEarly`. Without the fix the shelf's clock jumps by an hour. The check's own script now loses 0 of 200.

## Cost

None on real machines, which all have an uptime. The simulated shelf of `TestATTLOfASleepingQueueIsTheSameWhateverHappensToItsShelf` had neither marks nor uptimes, and now has both.
