# Three requests needed no permission: a stop lease, a list of bindings, and a queue's description

Status: fixed

## How it showed

An independent check of known bugs took a stop lease of ten minutes with only the tag `monitoring`, which held up the administrator's `safe-to-stop`. A user whose patterns were all `^$` read a binding's arguments over AMQP 1.0's management link, and a queue's likewise.

## Cause

The lease had been left open for a hook that no longer uses that tag. The management link followed RabbitMQ.

## Fix

A lease needs an administrator. A list of bindings needs the permissions of an unbind, and a description needs any permission for the queue.

## Test

`admin`: the lists of requests for each role in `admin_test.go`. `broker`: `TestDefinitionsAreShownOnlyToUsersWithAPermission`.

## Cost

A hook that runs `safe-to-stop --wait` as `monitoring`, as v0.3.0's manifest did, must log in with the secret.
