# The first dead letter of a new transient queue waited for the metadata's disks

Status: fixed

## How it showed

Found by running the tests on real time [again and again on a busy machine](../repeated-runs.md). amqp091-go's own `TestDeclareArgsRejectToDeadLetterQueue` rejects a message, and tries ten gets for its letter.
A copy of it needed more than ten in 282 of 500 tries, and once 114. With 100 ms added to each sync, the letter took 205 ms. Nothing was lost.

## Cause

[An earlier fix](policy-missed-after-outage.md) has a queue's first leader fetch its record before it drops anything, during its first 3 s. It asked only once it had something to drop, and the answer goes through the metadata's log.

## Fix

A transient queue with a dead-letter exchange asks as soon as it has its settings. It still drops nothing until it has the answer. The same copy then needed at most 5 gets in 600 tries.

The client's test remains a race that no broker can be sure to win, since its gets do not wait for its own rejection to be sent.

## Test

`sim`: `TestTheFirstDeadLetterOfANewTransientQueueWaitsForNoSync`. All 5 of its seeds fail without the fix.

## Cost

One more lookup for each such queue when it is made, and after an outage.

## Attack

By an independent tester, at `f25eda3`. Holds. None of 400 first letters needed more than ten gets, against 85 of 200 on the earlier build. A transient queue whose node was frozen while its policy changed still sent all its letters by the new route (3 of 3).
