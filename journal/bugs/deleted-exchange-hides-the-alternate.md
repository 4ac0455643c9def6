# Deleting a bound exchange dropped messages that an alternate would have taken

Status: fixed

## How it showed

An independent check of clients deleted an exchange to which another was bound, under traffic. In 30 deletes, 23 of 5,218 confirmed messages reached neither its queue nor the source's alternate. Dead letters and results went in the same way.

## Cause

A node learns of the exchange's end and of the source's lost binding apart. The old binding matched, and the missing exchange counted as empty.

## Fix

A binding never outlasts its exchange, so a walk that meets this is abandoned. The message waits until the source's change has come, or its lease has lapsed. To send the change ahead of the answer would have been enough only while nothing is lost.

## Test

`broker`: `TestAMessageDoesNotFollowABindingToAnExchangeThatHasBeenDeleted`.

## Cost

Such a message, and those behind it on its channel, wait about 5 ms.
