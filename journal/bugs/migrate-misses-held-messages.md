# `drover migrate` exited with 0 while the source still held messages

Status: fixed

## How it showed

Found by an independent tester of clients and migration. In RabbitMQ 3.10.8 a worker that had cancelled held 50 messages, a poller held one, and 50 dead letters waited for a route.
The mover said that nothing was left, and exited with 0, on which an operator switches the source off. It now names the three queues, and exits with 3.

## Cause

The mover counted by passive declares, which show only ready messages and active consumers.

## Fix

If by those counts the source is empty, the mover waits until the management API's figures are newer than that, and reads them ([migrate/held.go](../../internal/server/migrate/held.go)).
A queue with any message, or with no figures, is listed, and the exit code is 3.

## Test

`interop`: `TestTheMoverDoesNotCallASourceEmptyWhileItHoldsMessages`.

An independent check took the fix out again, and the test failed.

## Cost

A run that empties its source takes 11 s longer from RabbitMQ, and 2 s from Drover. It never exits with 0 if RabbitMQ's statistics are turned off.
If RabbitMQ is set to collect them more rarely than by default, a message that was published and taken since its last figures is still missed.

## Attack

By an independent tester, at `928eb7d`. Holds. With messages held by pollers, a cancelled worker or an open transaction, or with letters that wait, the mover exited with 3; once the pollers and the transaction let go, it moved all and exited with 0.
