# With no fault, an auto-delete exchange could outlive a queue that had lasted only moments.

Status: fixed

## How it showed

Found by an independent tester of [another fix](drain-takes-a-redeclared-exchange.md). A client declared an exchange and a queue, consumed, declared the exchange again and cancelled. 77 exchanges of 240 stayed, empty.

## Cause

The queue's seal was the first news of its leader, so the metadata took it to [go late](recovery-loses-exchange.md).

## Fix

That no longer holds for a queue that was declared less than 2 s ago.

## Test

`core`: `TestAnExchangeGoesWithAQueueThatEndsBeforeItsFirstReport`. In the tester's scene none stays.

## Cost

None.

## Attack

By an independent tester, at `7114999`. Holds, at `7114999`. None of 240 exchanges stayed, in one run of the finder's scene. The test fails without the fix.
