# A user's deletion was reported as done while the user still logged in beyond a partition

Status: fixed

## How it showed

Two of five nodes were cut off, with a queue's majority. A minute after the deletion was answered with 204, the user logged in there and took a message.

## Cause

A node checks rights against its own copy, so that queues outlive the metadata's majority. The metadata leader answered as soon as it had committed.

## Fix

Nodes report which version of the rights they enforce. The answer to a command that may take a right away waits until all have it. After 8 s it is an error, HTTP 503,
which says that the change is saved and names the nodes. To repeat the command gives the same error until they have heard.

Dead machines are common, so two kinds of node are not waited for: those that are down and have been replaced, and silent nodes that are a minority and share no queue: up to 15, or three in a cluster of over 125.
The latter let their clients go within about 15 s if they are running. Such a node now also refuses to touch queues over HTTP, and stays shut until it has the feed again.
If it finds other company before that, and so stays open, it asks the nodes that it hears for later rights, one each second.

We did not give the rights a lease, since every queue would then stop a minute after the metadata had lost its majority.

A node that is cut off still lets the administrators that it knows look at it, close its connections and run `drover proceed-without`, which exists for just that case.

## Test

`TestARevocationIsAnsweredOnceEveryNodeKnows`, `TestARevocationNamesTheNodesThatMayServeOnWithoutIt`, `TestAReplacedNodeStillCountsAsCompanyForOneThatIsCutOff` and `TestOneDeadNodeDoesNotHoldUpARevocation` (`controller`), and
`TestACutOffNodeStaysShutUntilItKnowsWhatWasRevokedMeanwhile` (`core`). The attack added `TestADeadRackDoesNotHoldUpARevocation` and `TestANodeThatMissedARevocationLearnsItFromItsCompany`.

## Cost

A revocation takes about 50 ms longer, and 8 s with an error while more nodes are down than the above allows. A node that was cut off no longer opens again for a queue's majority alone.
Reports, results and the metadata's snapshot each have a new field, and nodes without a feed have a new message.

## Attack

An independent check broke this twice, in the simulator and on real processes. A node that missed a deletion, and then found itself with a queue's majority, went on letting the user in, though the deletion had been answered with 204.
And with a rack of four dead, every change of a password or permission, import and deletion of a vhost took 8 s and gave a 503. Both are mended as above.
They still give that 503 while two dead nodes share a queue, since those cannot be told from two that serve it beyond a cut.
