# A client that hung up while a consumer timeout was due made its node panic

Status: fixed

## How it showed

An independent check of AMQP 0-9-1 had workers hang up in a full vhost, each with an overdue delivery and an ack that waited behind a publish.
The node died with `index out of range` after 100 to 200 hang-ups. No fault was needed.

## Cause

The gateway drops a channel before the broker closes its own side. `drop` emptied the backlog, and kept the count of the methods in it.
A check of timeouts between the two steps trusted that count, and read the backlog's first event.

## Fix

`drop` resets both. A dropped channel also never reports its input as served. Otherwise the timeout would have charged an attempt for a delivery whose ack had been dropped unread.

We read every other call that the broker can make in that gap. Each checks the channel's state first.

## Test

`gateway`: `TestAChannelWhoseClientHasHungUpStillAnswersItsBroker`, which makes those calls too.

## Cost

None.
