# `drover connection close` refused a device's client ID

Status: fixed

## How it showed

An independent check that ran a fleet of devices followed the manual, which called the client ID the connection's name, and got "no connection".

## Cause

A connection's name is a pair of addresses, as in RabbitMQ. The client ID is the name that its client gave.

## Fix

The command looks any other name up among those that clients gave, at the cost of one list of connections. If several have it, it closes none, and lists them.

## Tests

`interop`: `TestAConnectionIsClosedByTheNameThatItsClientGaveIfThatIsUnique`.
