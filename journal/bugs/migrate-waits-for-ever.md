# `migrate` and `republish` could wait for ever for a broker, even after Ctrl-C

Status: fixed

## How it showed

CI met it once, in [a cut-over from RabbitMQ 4](../migrate-hangs-after-an-interrupt.md), and one of 18 further runs did.

## Cause

The client library's calls have no deadline. Why that one answer never came is still not known: that entry has the search.

## Fix

Both commands reach the library only through [calls with a deadline](../../internal/amqp/verbatim/deadline.go): 90 s, or 10 s after an interrupt. A call that passes it closes the socket, and is made once more on a new connection. After an interrupt, a broker that stays silent ends the run. A management API that answers nothing for 35 s is given up.

## Test

`interop`: `TestAnInterruptEndsAMoverWhoseSourceLeavesACallUnanswered`, with a proxy that drops one kind of answer.

## Cost

A batch that has been sent still gets two minutes for its confirms. A mover that holds a last attempt still goes on, and says so. A second Ctrl-C ends it at once.
