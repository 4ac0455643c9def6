# Dead letters, alternate exchanges, bindings and delays passed a topic permission

Status: fixed

## How it showed

An independent check of tokens found that a holder who was limited to `eu.*` could send `us.1` as a dead letter. We wrote that into the manual, since RabbitMQ does the same. A later check showed it again, and that `SECURITY.md` promises otherwise.
By reading, a delayed exchange that routes by topic was never checked at all, nor was a topic exchange behind another, nor a commit after the rights had shrunk.

## Cause

Only the first exchange of a publish was checked, only at the publish, and only if its type was literally `topic`.

## Fix

A publish is checked at each topic exchange on its way, and again at its commit. If it is delayed, it is first routed as if it were due.

A dead letter has no user. Three designs were weighed, by reading:

| design | why not |
|---|---|
| The message carries its publisher's limits | A forbidden letter has been confirmed already, so it could only be dropped or kept for ever. |
| The queue remembers its declarer's limits | The same, and it needs a new stored field. |
| **A limited user cannot make such a route** | It refuses some harmless declarations. |

So the route is checked when it is made, through every exchange to which it leads. A route that exists may be declared again, which keeps running applications going after the upgrade.
If the user's keys are limited for an exchange that is missing, or that it may delete, the route is refused whatever the present type.

An independent check of the first fix passed it in two ways. It made its route to a `direct` stand-in, which it then deleted. And it hid a delayed exchange's alternate behind a binding, which it removed during the delay.
So the look ahead now visits every alternate. That fix had also refused an ordinary token that named its dead-letter exchange before declaring it. We took that back, which left [another case](older-route-passes-a-topic-permission.md).

A route that an administrator, a policy or an unlimited user has made still carried any key as a dead letter. We first called that their grant, and [later built the first two designs as well](../who-answers-for-a-key.md).

## Test

`broker`: `TestAUserMakesNoRoutePastItsTopicPermission`, `TestAPublishIsCheckedAtEveryTopicExchangeOnItsWay`, `TestABindingDoesNotHideTheAlternateOfADelayedMessage` and `TestACommitIsCheckedByTheRightsOfItsMoment`.

## Cost

A limited user's delayed publish is routed twice. A token without a third part in its scope can no longer use a delayed topic exchange.
