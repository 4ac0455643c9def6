# Health checks that the manual offered were missing.

Status: fixed

## How it showed

Found by an independent check against other systems' public bugs. `quorum-queues-without-elected-leaders` answered 404.

## Cause

The list had not been compared with RabbitMQ 4.2.5's. `reached-target-cluster-size`, `metadata-store/initialized/with-data` and lists of protocols were missing too.

## Fix

They are served.

## Test

`interop`: `TestTheAPISaysWhichQueuesHaveNoLeader` and `TestRabbitMQ4AnswersTheAPIAlike`.

## Cost

None.
