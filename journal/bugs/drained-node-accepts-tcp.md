# A drained node accepted TCP connections, and hung up on each.

Status: fixed

## How it showed

An independent check ran seven applications behind a balancer that checks only TCP and picks the least used node. A drained node passed the check and had no
connections, so it got every new one. Four applications stalled for 15 s or more. RabbitMQ closes its port.

## Fix

The AMQP ports stop listening whenever the node turns clients away: drained, in maintenance, cut off or stopping (`server/node/port.go`).

- **The ports close a second after `/readyz` fails.** At first they closed at once, and `TestAStalePasswordBehindABalancerThroughADrain` failed in two whole runs: a client was away for 3 s.
  HAProxy had not yet noticed the failed check, and tries a refused connection three more times, a second apart. The first failure was wrongly put down to a busy machine.
  That delay at first left the ports of a stopping node open, which the promise check caught (P123).
- **Another program can take the port meanwhile.** The node then fails `/readyz`, logs why, and tries again four times a second. On Linux, `shutdown` on a listening socket would
  keep the address reserved, but Go's `Accept` does not expect that, and other systems differ.
- **A node that is still joining keeps its ports open.** Closing them would be the same kind of fix, but the ports follow the node's state by polling. A client that connects straight
  after `drover init` would then be refused for up to 250 ms. `/readyz` covers this case.
- `/readyz` used to pass up to 250 ms before a node that had been taken back admitted clients. It now waits for the ports.

## Test

`interop`: `TestANodeThatTakesNoClientsRefusesTCP`.

## Attack

An independent check probed the plain port and the TLS port, each with and without a PROXY header, through 11 rounds of maintenance, a kill in maintenance and a drain. All four refused TCP within a second, and all four served again afterwards.
While another program held the TLS port the plain one served, and the TLS port came back within a second of being freed. For a moment after `drover maintenance off` has returned, connections are still refused, so a script should wait for `/readyz`.
