# The death of a source node made `migrate --follow` give up queues, with "username or password not allowed".

Status: fixed

## How it showed

Found by an independent tester of the migration. With 6 to 16 vhosts, 4 of 24 kills of a source node left 5 to 9 queues failed for the rest of the run. Nothing was lost.

## Cause

The client library makes an error 403 of its own when the socket closes during the login. The mover took it for the broker's answer, and tried no other node.

## Fix

Only an error that the broker has sent is a refusal. The mover goes on to the next node after any other.

## Test

`internal/server/migrate`: `TestANodeThatDiesDuringTheLoginHasRefusedNothing`.

## Cost

RabbitMQ answers this library's wrong password by closing the socket. That still fails at once at the start, with both possible reasons. A password that is changed during a run ends it after two minutes.

## Attack

By an independent tester, at `ae7e48a`. On the way back to RabbitMQ, with 8 vhosts and six kills of source nodes, no queue failed, and all 32,099 confirmed messages arrived in order, with every repeat marked. The bug had shown in only one kill of six, so this is weak evidence. A login without permission for one vhost still fails only that vhost's queue, at once, as in the earlier build.
