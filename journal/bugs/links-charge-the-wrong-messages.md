# A detach charged messages that its client had not seen, and a settled link never charged an oversized one

Status: fixed

## How it showed

An independent check of AMQP 1.0 saw each once. A detach charged 42 deliveries where the end of a session charged 3. A message over `max-message-size` outlasted four tries under a delivery limit of 1.

## Cause

A detach counted all that was written by the time of its answer. And a delivery that needs no ack was excused before its size was looked at.

## Fix

A detach charges only what had begun to be written when it was served. The oversized message is charged on any link.

## Test

`broker`: `TestADetachChargesOnlyWhatItsClientCanHaveSeen`. `gateway`: `TestAMQP10/oversized`.

## Cost

None.
