# Who answers for a routing key

A dead letter or a delayed message reaches a topic exchange long after its publisher has gone. A check of each route when it is made [left holes](bugs/older-route-passes-a-topic-permission.md).
The rule is now that **a key needs the permission of whoever chose it, at every topic exchange that it reaches.**

| option | why it lost |
|---|---|
| Refuse a publish whose letter could ever go where it may not | It refuses messages that will never die, and misses a policy that comes later. |
| Refuse a new permission or exchange that an older route would pass | Any user could then keep an administrator from limiting it. |
| Keep a forbidden letter in its queue | One user's letter would hold up everybody's. |
| **Check at the death, and send a forbidden letter to the quarantine** | Chosen, and the only one built. |

We first turned the last one down, because a confirmed letter "could only be dropped or kept for ever". That was wrong: the quarantine was there already, with its warning and its way back.

## Who that is

- A publisher chooses the keys that a queue keeps. If its keys are limited, its message carries its name, or a token's scopes, in a hidden header.
- A queue's declarer answers for every letter on the route in its arguments. If the queue replaces the key, the letter carries the declarer from then on.
- A key that a policy sets is its maker's, and [a limited user cannot set one](bugs/policymaker-passes-its-permissions.md). SECURITY.md trusts administrators to "read and change everything", and lets a user reach nothing beyond its permissions.
  A publisher reaches nothing of its own choice by such a key. So an administrator's dead-letter policy works over limited users' queues.
- Whoever moves a letter back publishes it anew. So an administrator can release a publisher's letter from the quarantine.

A local user is judged by its permissions at the death, and a token by the scopes that it had, which [a later declare renews](bugs/declarers-scopes-cannot-be-mended.md). A token without any routing keys is held only to an exchange that it has named itself.
Otherwise no such token could publish to a queue whose dead-letter exchange is of the type topic.

## What has no user

A message that was published while its user had no topic permission has none, so a later permission does not stop it. Its keys were allowed everywhere when it was confirmed.
To name every publisher would cost each publish a copy and a header. The manual promised that for a while, until an independent check of permissions tried it.

Queues and messages from before cluster version 4 have none. Nor has a queue of a hand-written file, since an administrator made it, nor a policy once it is set. [An export keeps a declarer](bugs/imported-route-passes-a-topic-permission.md).
To delete a user deletes its topic permissions, and so lifts them from its stored messages. A copy of the patterns in each message would avoid that, at up to 32 KiB for each exchange.
