# The connections that renewed expiring queues took all that the source's login had.

Status: fixed

## How it showed

Found by an independent tester of [the mover's share of connections](bug-migrate-takes-all-connections.md). With 24 vhosts that had such a queue and a limit of 20, nothing moved, and applications with that login were locked out.

## Cause

Each vhost had a connection for its renewals, which was not counted.

## Fix

If the login's limit has lowered the number of workers, and there are more such vhosts than workers, they share one connection.

## Test

`migrate`: `TestRenewalsDoNotCrowdTheSourcesLogin`. In the tester's scene all 24 queues move. Nobody has attacked this fix.

## Cost

Those renewals then run one at a time, so a queue that is slow to answer delays the others.
