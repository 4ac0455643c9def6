# `drover exchange delete` destroyed the messages of a delayed exchange without asking, and no audit entry said so.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. The delete of a queue needs `--force`, and is audited.

## Cause

The command and its route were older than delayed exchanges, and took every exchange for empty.

## Fix

The command needs `--force` for any delayed exchange, since a count of zero may be some seconds old. A delete over HTTP is audited.
AMQP and HTTP delete when they are asked to, as they do a queue. `if-unused` is about bindings, as in RabbitMQ, whose plugin drops the messages too.

## Test

`interop`: `TestADelayedExchangeIsDeletedOnlyByForceAndIsAudited`.

## Cost

A script that deletes a delayed exchange needs `--force`.

## Attack

By an independent tester, at `f25eda3`. Holds. The command refused without `--force`, also with `DROVER_FORCE` set, through another node just after the declare (25 of 25), and through a node that had been cut off during the declare (2 of 2). The waiting messages could not be reached by a queue's delete or purge. Deletes by an administrator and by an ordinary user were audited, and refused ones were not.
