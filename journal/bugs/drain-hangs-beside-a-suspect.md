# An AMQP 1.0 drain was never answered while another link of its session held a suspect

Status: fixed

## How it showed

An independent check of clients ran a Qpid JMS session with two consumers of a queue that has `x-crash-blames: oldest`, after a worker had crashed. It polled one while the other held the blamed message, timed out, and finished none of ten jobs.

## Cause

A link stands aside while its session holds a suspect. A drain took that pause for a passing lack of room, and waited. Only the client's settlement ends it, and the client waited for the drain.

## Fix

A drain ends while its link stands aside, since nothing can come until the client acts. A settlement that the client has sent ends the pause first, so that drain still brings the next message. It costs nothing.

## Tests

`broker`: `TestADrainEndsWhileAnotherLinkOfItsSessionHoldsASuspect`.
