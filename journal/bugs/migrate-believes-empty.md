# `drover migrate` exited with 0, though the source still had messages.

Status: fixed

## How it showed

For up to a second after a restart, RabbitMQ answers a passive declare of a full quorum queue with "no messages and no consumers". It does the same whenever the queue is slow to answer.
Behind a proxy that answered so, the mover left 100 of 100 messages at the source, and reported success. The runbook then lets the operator switch the source off.

An independent check then found a relative. Just after a kill, RabbitMQ counted a queue's messages, but not the mover's old consumer, which still held 16 of them.
The mover took the next 16, and so eight messages reached the target after later ones.

## Cause

The mover took that answer for a count: when it chose the queues to move, when it came back after a lost connection, and in its last account.

## Fix

The mover believes that a queue is empty only from two answers that count its own consumer, with no delivery (`migrate/count.go`). RabbitMQ cannot make those up.
If the probe is given a message instead, the mover counts again and moves the queue. The passes of `--follow` take the source's word, but its last account does not.

After it has lost the source, the mover also probes before it goes on. The probe keeps its message until it is the only consumer, and so until the old one's messages have returned.

## Test

`TestTheMoverDoubtsASourceThatSaysItIsEmpty`. Each of its five cases failed before its fix. `TestRabbitMQIsGivenTheRestAfterAProbe` guards against a fault of the first fix, whose probe deleted an exchange that the move still needed.

## Cost

A run consumes twice from each empty queue, for some tens of milliseconds. A message that arrives just then may be marked as a possible repeat, as may one more after each loss of the source.

## Attack

An independent check of the storage fixes read this one, and saw its tests and `TestMigrateWithRabbitMQ` pass once. It added no case of its own.
