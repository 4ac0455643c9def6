# A lost permission costs a worker's jobs attempts after five minutes

Status: fixed. The promise was reworded, and the behaviour stays.

## How it showed

An independent check of the promises kept a worker's permission away, or its vhost closed, for longer than the act of P194 does. After 311 s, all five jobs were in the quarantine. None was lost.

## Cause

Such a refusal was never charged at first. One job that always had its worker refused [then blocked its queue for ever](nacked-result-blocks-its-queue.md), so every refusal got a patience of five minutes.

## What is fixed

A vhost whose `max-stored-bytes` is 0 refuses the results of all jobs, so its refusal says nothing about one of them. Nothing is charged after a refusal there, however long that lasts.

## What is left

A permission refuses one exchange or key. In one run an operator has taken it away, and in another the first job names an exchange that its worker was never meant to use. The frames can be the same for any time.
The bad job must be charged at some point, and so a good one is too.

| option | why it lost |
|---|---|
| Never charge for a permission | The bad job blocks its queue again, which v0.4.0 did not allow. |
| Spare only a user who may write to nothing | Most permissions are narrowed, not emptied, and a pattern does not show that it matches no name in use. |
| Spare only an exchange that the user could once write to | That needs a replicated history of permissions, and a permission that is narrowed on purpose would block the queue. |

## How it was closed

**The behaviour has not changed. The promise has.** P194 now names the five minutes, since the options above show that some bound is needed.
The charge can no longer lose a job, because [a delivery limit never drops](../a-delivery-limit-never-drops.md).

## Test

`broker`: `TestAClosedVHostChargesNothingHoweverLongItLasts` and `TestALostPermissionChargesNothingForFiveMinutesAndDropsNothingAfterThem`.
