# A full vhost held a client's publishes back, and never told it that it was blocked.

Status: fixed

## How it showed

A full run of CI found it, at `928eb7d` on a busy machine: the act `vhost-quota` of `test/lab/abuse` waited for `connection.blocked` until the package timed out. The cause was found by reading.
A burst or a transaction that fills a vhost then showed it on real processes: 0 of 12 clients were told, and now 12 of 12 are.

## Cause

A connection was told only when a further publish reached its channel. If the broker already held all that it had sent, none came. Nor did one if those took a megabyte, since its socket was then no longer read.

## Fix

When a vhost fills, each connection that has an unanswered publish, or one in a transaction, is told at once.

## Test

`TestAClientIsToldOfAFullVHostThatHoldsWhatItHasSent` in `internal/frontend/gateway`.

## Cost

None.

## Attack

An independent tester found that the first fix also told clients that had only a `basic.get` or a declare under way, 12 of 18, and pika then ended their connections.
Only publishes count now. Its script finds none of 6, and the test has such a client.

By an independent tester, at `6a83c7e`. After the mend, none of 12 clients that only polled or subscribed was sent `connection.blocked` when their vhost filled, and all 12 publishers in a full vhost still were.
