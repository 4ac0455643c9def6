# After an import, queues dropped confirmed messages under a policy that was not theirs.

Status: fixed

## How it showed

`drover definitions import FILE --only-vhost shop` put every vhost's queues and policies into `shop`, whose queue dropped 990 of 1,000 messages.
A classic queue became a quorum queue, got the policy for those, and dropped 900 of 1,000, though the import had exited with 0.

## Cause

An import into one vhost overwrote the vhost of every item. The type `classic` was thrown away, and a durable queue without a type is a quorum queue here.
RabbitMQ 3.10 does not even export the type over HTTP, so `drover migrate` made the same mistake.

The same harm had three more causes. A queue may exist already with the other type. A queue whose own policy is refused falls to one of a lower priority.
And policies were set in the file's order, so a general one could govern a queue until its exception had been set.

## Fix

- An import into one vhost leaves out the items of other vhosts, unless the whole file is of one vhost.
- A classic queue gets `x-queue-type: classic`. In a file that names a release of RabbitMQ, a queue without a type has the type that RabbitMQ would give it. The mover adds the types from the list of queues.
- A policy that drops messages is left out if it would govern a queue that it does not govern in the file (`rabbit/misplaced.go`).
- If the target has such a policy anyway, the mover fails that queue, and its messages stay at the source. That covers the way back too.
- Policies are set in order of rank.

## Test

`TestAnImportIntoOneVHostLeavesOutTheOthersItems`, `TestAnImportedQueueKeepsItsType`, `TestAnImportLeavesOutAPolicyThatWouldDropAnotherQueuesMessages`,
`TestAnImportSetsThePoliciesThatOutrankOthersFirst` and `TestTheMoverKeepsMessagesFromAPolicyThatWasNotTheirs`.

## Cost

A client that declares an imported classic queue as a quorum queue is now refused, as RabbitMQ refuses it.
A policy that is left out is missing from its own queues too, until the operator has mended the cause. An import that could misplace a policy reads all the definitions first.

## Attack

An independent check tried ten more files on a real node. In one, a queue's own policy was malformed, so it fell to a general one and dropped 90 of 100 messages.
A malformed policy now counts as meant for every queue of its vhost, so no policy that would drop their messages is imported beside it. That is a new case of the third test.
