# A dead-letter route that is older than a topic permission still passes it

Status: open

## How it showed

We saw it while mending [the other routes](routes-pass-a-topic-permission.md). A token whose scopes have no routing keys names a missing exchange for its dead letters. If somebody then declares that as a topic exchange, the letters arrive.
So do those of a user whose keys are limited only after it has made its route.

## Cause

A route is checked once, when it is made, and does not remember who made it.

## Fix

We tried to refuse such a token every route to a missing exchange. That stopped ordinary applications, which declare a queue before its dead-letter exchange, and a stand-in got round it.
A full cure needs the queue to remember its declarer's limits, and somewhere to keep the confirmed letters that those forbid. That is not built.

## Test

`broker`: `TestARouteThatIsOlderThanALimitKeepsToIt`, which is expected to fail.

## Cost

None.
