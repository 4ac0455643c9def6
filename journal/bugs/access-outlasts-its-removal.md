# Access outlasts its removal

Status: open

## How it showed

A review of the manual listed five forms, all of them documented.

1. An MQTT subscription is checked only when it is made.
2. Connections outlast a new password.
3. `drover connection close --user` fails while any node is down.
4. Lists of revoked certificates are not read.
5. Any user of a vhost could close another's MQTT connection by its client ID.

## Cause

Rights are checked when something begins. Only the deletion of a user or a permission reaches what is already open.

## What was tried

[The fifth is fixed.](refused-connect-ousts-a-device.md) For the first, each cure that was weighed does harm of its own. To unbind or to skip loses acknowledged messages whenever a permission is wrong for a moment, and undoes the bindings that an operator has added. To refuse the CONNECT locks out a device that could then never unsubscribe.
A sound cure marks who made a binding, and stops routing by it while that user may not. The second is as in RabbitMQ, and lets a password be changed without an outage. The third and the fourth were not attempted.

## Test

`core`: `TestASubscriptionEndsWithThePermissionForIt` is expected to fail.
