# An auto-delete delayed exchange took its waiting messages along

Status: fixed

## How it showed

An independent review published 10 delayed messages, unbound the only queue, and bound it again before they were due. None arrived. Nor did any after the queue was deleted with `if-empty` and declared again.

## Cause

The exchange went with its last binding, and its queue went with it. The metadata cannot see whether that queue holds messages.

## Fix

Under cluster version 4 the exchange stays, and its queue gets the setting `AutoDelete`. Such a queue seals itself once it is empty, and the exchange goes with its record.
A declare or a bind takes the setting back, and is answered only once the queue has applied that. If the queue has ended first, the command is applied again, and finds no exchange. A publish that meets the seal is nacked.

To let the metadata's leader delete the exchange once the queue had reported itself empty was turned down, because a message can be confirmed after any report.

## Test

`core`: `TestAnAutoDeleteDelayedExchangeKeepsItsWaitingMessages` and `TestADeclareOutlastsTheEndOfAnEmptyDelayedExchange`. `sim`: the storm `Policies`.

## Cost

The unbind that leaves such an exchange without bindings, and the next declare or bind, each wait for one entry of its queue.
