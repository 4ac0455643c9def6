# When a policy may be answered

## The problem

A bind is answered once no node can route without it, whoever made the change and under whichever leader. Policies had a rule of their own, which waited for what the policy's own sweep had changed.
That lost messages in three ways: [a repeat](bugs/policy-is-answered-before-it-routes.md), [a queue that was being declared](bugs/new-queue-misses-an-answered-policy.md), and [a queue that was excused](bugs/healed-queue-drops-under-a-removed-policy.md).

Three parties can act on old policies: a declaration that has been matched and not yet applied, a queue that has not applied its record, and the holder of a lease. The answer now waits for each, in that order.

## Declarations that are on their way

Only the last option was built.

| option | why not |
|---|---|
| The state machine refuses a declaration if any policy of its vhost has changed since it was matched | This was the first idea. But a deployment that sets a policy for each queue changes one in every entry, so its declares would be refused until they timed out. It also needs a cluster version. |
| The declare's answer waits until the name has been matched again | It slows every declare in a vhost with policies. And another client can publish to the queue before that answer. |
| The policy's answer waits for the declarations that began before it | Chosen. It costs declares nothing, and is the leader's own decision, so it holds under every cluster version. |

A declaration that an earlier leader proposed is covered by the barrier with which a new leader begins its first sweep.

## Leases

To find the exchanges that a policy concerns takes a match of every name, and after a deletion the pattern is gone. So the answer waits for every exchange of the vhost of which a holder has missed a change.
That is more than it needs only while a node is cut off, and for one lease period at most. A new leader waits for a silent holder only if the log shows a recent change in that vhost.

## Checks

The storm `Policies` has operators who give up early and try again elsewhere. Before the change 8 of 60 seeds failed, and after it none of 150. The model has no leases or policies, and none of its rules changed.
