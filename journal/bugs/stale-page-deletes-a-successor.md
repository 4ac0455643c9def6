# The console's deletion of a vhost, a queue or an exchange could take one that had been made anew

Status: fixed

## How it showed

The project's own list of open work had it. A page or a form that had stood open deleted whatever had that name when the button was pressed, with its messages.

## Cause

Those three deletions took no condition.

## Fix

Their `GET` gives an `ETag` that tells the object from its namesakes, and their `DELETE` takes `If-Match`. The console reads the object when the form opens, shows it, and sends that tag.
A queue is then deleted by its group, with or without a condition, and a vhost by its ID. An exchange has no ID, so its tag covers its declaration and its queue of delayed messages.
That check was not atomic at first, which was [another bug](conditional-delete-takes-a-new-exchange.md).

## Test

`rabbit`: `TestADeletionCanInsistOnWhatWasRead`. `broker`: `TestAnOperatorsDeleteSparesAQueuesSuccessor`.

## Cost

One more request when such a form opens.
