# An import makes a queue whose own limit sheds into a misspelt dead-letter route

Status: open

## How it shows

This is the rest of [a bug that is fixed for policies](import-sheds-into-a-misspelt-route.md). The import drops no existing message, but the new queue later drops what it sheds, as it would in RabbitMQ.

## Cause

The import checks only the routes of limits that policies set.

## Why it is open

An argument cannot be left out, since the application's declare would then be refused. To leave the queue out would drop all of its messages. To list it would also fail files whose applications declare the route. None was built.

## Test

`interop`: `TestAnImportListsAQueueWhoseOwnLimitShedsIntoAMisspeltRoute` is expected to fail.
