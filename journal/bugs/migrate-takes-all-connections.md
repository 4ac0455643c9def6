# `migrate` took all of a vhost's `max-connections`, and locked the applications out.

Status: fixed

## How it showed

Found by an independent tester of the migration. Under a limit of 20, an application could not connect while `--follow` ran, and a dry run failed 12 of 40 queues.

## Cause

Each of the 32 workers kept a connection, whatever the limit.

## Fix

The mover reads the limits on connections and channels of each vhost at both brokers, and of its login at the source. Its workers take a tenth of a limit, and at least one. With `--follow`, a queue for which the source had no connection left is tried again in the next round. A limit that is set during a run counts from the next run.

## Test

`internal/server/migrate`: `TestTheWorkersLeaveMostOfALimitOnConnections` and `TestOnlyAQueueThatFoundNoConnectionLeftIsTriedAgain`.

## Cost

Fewer queues move at once under a limit below 320. A note says so.

## Attack

By an independent tester, at `ae7e48a`. Under a vhost's limit of 20, the dry run failed no queue, all 40 queues moved, and an application could connect to both brokers during `--follow`. Under a login's limit of 20, the queues of 24 vhosts moved as well. But when each of those vhosts had an expiring queue, the connections that renew them took the whole limit: nothing moved and an application was locked out, in 2 of 2 runs.

That is [an open bug](migrate-renewals-crowd-the-login.md).
