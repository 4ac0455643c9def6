# A queue of v0.4.0 with unusual arguments counted as different after its restore

Status: fixed

## How it showed

A review found it by reading, and a queue and an exchange with a binary argument showed it. A second restore said that the cluster's differ. It also left them out of its import, which an interrupted import cannot take for its own file.

## Cause

Items were compared by their text. That differs in how it escapes a character, and in the key `amqp_arguments`, which v0.4.0 lacks.

## Fix

Queues and exchanges are compared by value, and without that key if the backup lacks it.

## Test

`backup`: `TestAQueueThatIsOnlyWrittenOtherwiseStaysInARepeatsFile`.

## Cost

None.
