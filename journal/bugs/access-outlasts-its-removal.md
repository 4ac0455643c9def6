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

## What is fixed

[The fifth](refused-connect-ousts-a-device.md), and the first for clean sessions. Such a connection is closed once its user could no longer make one of its subscriptions. Its client subscribes again and gets 0x80, so it has no gap that it does not know of.

The third, for a local user. If a node is silent, the close is saved as a count in the user's record, and goes the way of a revocation. A node closes each connection that began under a lower count when it hears of that.
A client that has connected again within that second is closed twice. With single sign-on, or for one vhost, the command still names the silent node and fails, since the holders of tokens have no record.

## What is left

For a persistent session, each cure that was weighed does harm of its own, because the session does not say who made a binding, and MQTT 3.1.1 cannot tell a client that a subscription has ended.

| cure | harm |
|---|---|
| Unbind, or skip at delivery | It loses acknowledged messages whenever a permission is wrong for a moment, and undoes the bindings that an operator has added. |
| Send those messages to the quarantine | The same bindings would fill it for ever. So would those that the finalize spells anew. |
| Stop all deliveries, or refuse the CONNECT | One narrowed topic takes a device's commands away. |
| Mark a device's bindings with an argument | An operator's unbind without that argument would do nothing. |

A sound cure stores who made a binding beside it, and stops routing by it while that user may not. The second form is as in RabbitMQ, and lets a password be changed without an outage. The fourth was not attempted.

## Tests

`interop`'s `TestClosingAUsersConnectionsReachesANodeThatIsPaused` and `core`'s `TestACleanSessionEndsWithThePermissionForItsSubscription` pass. `TestASubscriptionEndsWithThePermissionForIt` is expected to fail.
