# Valid headers from AMQP 0-9-1 made some libraries drop their connection

Status: fixed

## How it showed

An independent check of the promises noted it. Such a consumer never gets past the message. By their sources, amqp091-go fails beyond 32 levels or 8,192 items, and at the tag `L`, as amqplib does.
pika 1.4 fails at NaN, at infinity, and with py-amqp at a time in milliseconds. pika 1.5 reads those, and fails beyond 32 levels.

## Cause

A header was passed on byte for byte, whoever read it.

## Fix

The gateway recognises those libraries by their client properties, and sends them each such value in a form that they can read. Nothing stored changes, so old messages are mended too. The movers announce themselves, and get the original bytes.

To refuse such a publish would stop programs that work today, such as two in Java that exchange a NaN, and would not help stored messages. To rewrite for everybody would give those programs other values than were sent.

We had also written that properties larger than a consumer's frames close its connection. They close only its channel, with 311, and the message stays. AMQP 0-9-1 cannot split them.

## Test

`gateway`: `TestNoValidHeaderEndsAGoConsumersConnection`. `amqp`: `TestNumbersThatALibraryCannotDecodeAreSentInAnotherForm`.

## Cost

One more pass over the headers of each delivery to those libraries. It allocates nothing. A library that we have not examined may have other gaps.
