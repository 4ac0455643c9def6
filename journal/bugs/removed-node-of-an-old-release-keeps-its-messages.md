# A removed node that returns with an older release never erases its messages

Status: open

## How it showed

An independent check of the operator's tools drained and removed a dead node, as a finalize demands, and later started that machine as it was. It ran, and kept every message. Only the logs told of an incompatible version. Without the finalize it erased them.

## Cause

The peers' handshake ends at the versions, before the node can learn of its removal.

## What was weighed

The old binary erases a copy only on a committed proof from the feed, and stops as soon as that names a version which it lacks. So the cluster would have to deceive it three times: offer the old version in the handshake, let it join, and hide the active version in its feed.
The handshake does not yet know which node is calling, so that would also let in an old binary on a restored disk, which it exists to keep out. Each later form of the feed would have to stay readable for that binary too. This was not built.

No node may erase merely because it is refused, since a live node's restored disk is refused in the same way.

Started with this release, the same disk erases its messages.

## Tests

`runbooks.TestUpgradeFromThePreviousReleaseLetsARemovedNodeErase`.
