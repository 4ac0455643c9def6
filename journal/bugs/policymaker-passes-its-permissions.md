# A policymaker could route or drop the messages of any queue in its vhost

Status: fixed

## How it showed

An independent review of the guards found it. A user with that tag and no permission on a queue could give it `max-length: 0` and a dead-letter exchange of its own, and so read or drop all that it got. It could also delete an administrator's dead-letter policy.

## Cause

As in RabbitMQ, only the tag and the vhost were checked.

## Fix

A policy needs what the same arguments would need, on every name that its pattern can match. To replace or delete one needs `configure` on its old names, and the command carries that policy's fingerprint.

To check only the queues that exist would miss those declared later. To store the maker, and skip other names, would need a new format, and would change the queues whenever a permission did.
So `pattern.Covers` compares the two regular expressions. Where it cannot tell, the policy is refused. Policies that exist stay in force.

## Test

`gateway`: `TestAPolicymakerKeepsToItsPermissions`. `pattern`: `TestCoversAgreesWithEveryShortName`.

## Cost

A policymaker with narrow permissions must anchor its patterns. One whose routing keys are limited cannot set `dead-letter-routing-key`, since a queue's arguments can pair that key with any exchange.
