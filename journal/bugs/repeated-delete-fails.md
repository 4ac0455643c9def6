# A delete that was repeated exited with 1.

Status: fixed

## How it showed

An independent tester of the operator's tools found it. The help says "0 done (also when repeated)", and an operator is told to repeat a revocation until it succeeds. `drover user delete` then never did.

## Cause

The commands passed on the API's 404.

## Fix

They say that there is nothing to delete, and exit with 0. The API still answers 404, as RabbitMQ's does, and only once an earlier revocation has reached every node.

## Test

`TestADeleteThatIsRepeatedSucceeds` in `internal/server/cli`.

## Cost

A mistyped name also exits with 0, with that message.

## Attack

By an independent tester, at `928eb7d`. Holds. Seven kinds of delete exit with 0 for what does not exist. Five that were sent to a paused node, which had missed the object's creation, really deleted it.
