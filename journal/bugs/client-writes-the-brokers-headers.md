# The broker believed its own headers when a client had written them

Status: fixed

## How it showed

An independent review published with the header `x-drover-trail`, and none of 5 expired messages reached their dead-letter queue. A copied `x-death` turned de-duplication off behind a delayed exchange.
A check of AMQP 1.0 planted `x-drover-origin` as an annotation, which a relay with the tag `impersonator` then made good.

## Cause

`Channel.accept` removed two of eleven such headers, and neither of them from the kept sections of AMQP 1.0. Whether a delayed message had died was read from `x-death`, which clients copy.

## Fix

`Channel.withoutReserved` removes every reserved name from the headers, the annotations and the application properties. `mayWrite` lists what a mover or an operator may keep.
Nobody is believed over AMQP 1.0, since messages that v0.4.0 has stored may still hold a planted annotation.

A client's delayed message that has `x-death` gets an empty trail, which any death changes. The first idea was to mark the dead letter.
But the letters that v0.4.0 has left in a delayed exchange would lack that mark, and be dropped as repeats. An older node hides and extends an empty trail like any other, so this needs no cluster version.

`x-death` itself stays, since retry loops count on it. It still gives a letter bounded room in a full vhost, and names the target of a move back, which checks permissions itself.

## Test

`broker`: the four tests in reserved_test.go.

## Cost

One search of each header for `x-drover-`, in place of two walks of its table.
