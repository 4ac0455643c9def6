# A restore let publishers in before their bindings existed

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. An application kept retrying while its deleted vhost was restored, with 2,000 queues. Of 169 messages that were confirmed, 41 were dropped as unroutable.

## Cause

The import made the permissions first, then the exchanges, then all the queues, and only then the bindings.

## Fix

Permissions come last, after topic permissions too. Queues come before exchanges, and an exchange is made by the command that has its first bindings (`splitRoutes` in `meta/definitions.go`).
Outside the routes of dead letters, an exchange's bindings are kept together, and follow those of the exchanges that it leads to.

## Test

`TestARestoreLetsNoPublisherInBeforeItsBindingsExist`. The tester's script lost 47 of 181 just before the fix, and none of 114 after it.

## Cost

An import that stops has set no permission yet.
A user who has a permission already can still publish to an exchange that lacks some of its bindings, if it existed before. A new one [refuses them until it is bound](import-opens-a-partly-bound-exchange.md).
Such a message matches no queue, as it would while an application declared them. The runbook says to hold those publishers back.

## Attack

By an independent tester, at `fdb59b4`. The finder's restore of 2,000 queues under a publisher that kept retrying lost none of 222 confirmed messages. A vhost with 703 exchanges (some delayed or with alternates), 600 queues and 4,000 bindings was exported, deleted and restored, and its export was then the same.
