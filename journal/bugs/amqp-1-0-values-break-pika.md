# A NaN or an early time from AMQP 1.0 made pika drop its connection

Status: fixed

## How it showed

An independent check of clients published a NaN, an infinity and a time before 1970 as properties. pika 1.4.4 failed on each, and never read the message behind it.

## Cause

The conversion to headers copied these values, which that client cannot decode.

## Fix

A float that is not finite is left out of the headers, at any depth. A time outside the years 1970 to 9999 becomes a number of milliseconds. Readers over AMQP 1.0 still get the originals.
The management link now refuses an argument of which any part would be left out. Messages that are already stored keep their headers.

## Test

`amqp1`: `TestNoHeaderHasAValueThatClientsOf091FailToDecode` and `TestAnArgumentIsRefusedIfATableCannotHoldPartOfIt`.

## Cost

None.
