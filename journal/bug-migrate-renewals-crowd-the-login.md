# The connections that renewed expiring queues took all that the source's login had.

Status: fixed

## How it showed

Found by an independent tester of [the mover's share of connections](bug-migrate-takes-all-connections.md). With 24 vhosts that had such a queue and a limit of 20, nothing moved, and applications with that login were locked out.

## Cause

Each vhost had a connection for its renewals, which was not counted.

## Fix

The mover refuses to start if such vhosts would take more than half of the login's `max-connections` or `max-channels`. It says what to do: raise the limit, use another login, or move fewer vhosts with `--only`.
It checks again once it knows which queues expire only at the target.

In `44c6421` those vhosts shared one connection instead, and renewed one queue at a time. An independent tester found that this fell behind: with 200 queues, an expiry of 25 s and 60 ms to RabbitMQ, over 100 expired with their messages.
That was worse than the hang, so it was undone.

## Test

`migrate`: `TestRenewalsDoNotCrowdTheSourcesLogin`.

## Cost

The refusal, which also meets a run that would have fitted in more than half of the limit.
