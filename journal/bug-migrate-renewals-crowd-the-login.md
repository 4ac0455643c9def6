# The connections that renewed expiring queues took all that the source's login had.

Status: open

## How it showed

Found by an independent tester of [the mover's share of connections](bug-migrate-takes-all-connections.md). With 24 vhosts that had such a queue and a limit of 20, nothing moved, and applications with that login were locked out.

## Cause

Each vhost had a connection for its renewals, which was not counted.

## What was tried

In `44c6421` those vhosts shared one connection, and renewed one queue at a time. An independent tester found that this fell behind: with 200 queues, an expiry of 25 s and 60 ms to RabbitMQ, over 100 expired with their messages.
That is worse than the hang, so it was undone.

## What is left to try

Refuse to start when such vhosts would take more than half of the login's limit. Or let a few connections take the vhosts in turn, and renew each vhost's queues side by side.

Until then, give the mover a login without a limit, or move a few vhosts at a time with `--only`.

## Test

`migrate`: `TestRenewalsDoNotCrowdTheSourcesLogin` is expected to fail.

## Cost

None.
