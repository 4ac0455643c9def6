# A new copy never became whole, if its queue's consumers stopped in the middle of a page

Status: fixed

## How it showed

An independent check found it by reading, and then showed it in a unit test. A filling copy applied a spill of entries that it lacked. Consumers took a part of that page before the copy had fetched it, and then stopped.
The copy stayed filling until the rest of the page was consumed, so its move did not end.

## Cause

Such a spill counted as written only once all its blocks had been fetched. The other copies had freed those that were consumed.

## Fix

Each checkpoint tells the spill which of its blocks are dead, and it waits only for the others.

## Test

`TestASpillThatIsPartlyConsumedBeforeItIsFetchedDoesNotStopAFilling`.

## Cost

None.
