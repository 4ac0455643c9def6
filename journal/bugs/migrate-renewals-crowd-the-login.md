# The connections that renewed expiring queues took all that the source's login had.

Status: fixed

## How it showed

Found by an independent tester of [the mover's share of connections](migrate-takes-all-connections.md). With 24 vhosts that had such a queue and a limit of 20, nothing moved, and applications with that login were locked out.

## Cause

Each vhost had a connection for its renewals, which was not counted.

## Fix

The mover refuses to start if such vhosts would take more than half of the login's `max-connections` or `max-channels`. It says what to do: raise the limit, use another login, or move fewer vhosts with `--only`.
It checks again once it knows which queues expire only at the target.

In `44c6421` those vhosts shared one connection instead, and renewed one queue at a time. An independent tester found that this fell behind: with 200 queues, an expiry of 25 s and 60 ms to RabbitMQ, over 100 expired with their messages.
That was worse than the hang, so it was undone.

An independent tester then found a gap: the check counted one channel for each vhost, but each could open a tenth of the limit. With 20 vhosts and a limit of 40, applications lost their connections, and queues failed for good.
Now all vhosts share half of the limit. Each first gets enough to go round its queues within their expiry at a second for each use, or what it had before if that is less. If those do not fit, the mover refuses.
An equal share would have let a large vhost fall behind. `--follow` also tries a queue again that met the limit on channels.

## Test

`migrate`: `TestRenewalsDoNotCrowdTheSourcesLogin`, `TestTheRenewalsOfAllVHostsShareHalfOfTheLoginsChannels`, `TestQueuesThatExpireOnlyAtTheTargetCountAgainstTheLogin` and `TestAQueueThatFoundNoChannelLeftIsTriedAgain`.

## Cost

The refusal, which also meets a run that would have fitted in more than half of the limit.
The connections that applications hold are not counted: they, the workers and the lock must fit in the other half, or queues fail and keep their messages at the source.
The second check comes after the definitions are copied, so a dry run does not make it.

## Attack

By an independent tester, at `2855ccb`. Holds in part, at `2855ccb`. Against RabbitMQ with 12 such vhosts, the mover refused at limits of 10 and 23 and ran at 24, and `--only` and `--skip` let it run. It also refused when queues expired only at the target, which a dry run does not foresee. But the check counts one channel for each vhost, while each may use a tenth of the login's `max-channels`. With 20 vhosts of 10 queues, a limit of 40 and 40 ms to the source, an application's connection was closed 2 to 4 times and 3 to 7 queues failed, in 4 runs of 4. Without an expiry neither happened. The check also ignores what applications hold: with 10 of 20 connections in use and 10 such vhosts, a new application was refused and 9 or 10 queues were reported as failed, in 2 runs of 2. The earlier build shut out the application in both cases too, and no source queue expired. The test fails without the first check, and passes without the second.

The sharing of channels, and the test of the second check, came after this attack.

By an independent tester, at `4c7ff79`. The sharing of channels holds, at `4c7ff79`. With 20 vhosts of 10 expiring queues and a limit of 40 channels, an application was never refused in two runs, of 35 s and 110 s. With the earlier mover it was refused twice in one run, and queues failed. The refusal, its boundary, `--only` and `--skip` behaved as before in one run. Each of the three new tests fails without its part of the fix. No test of the package fails if the renewals ignore the share that was worked out for them.
