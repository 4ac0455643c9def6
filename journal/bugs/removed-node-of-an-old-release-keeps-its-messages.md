# A removed node that returns with an older release never erases its messages

Status: open

## How it showed

An independent check of the operator's tools drained and removed a dead node, as a finalize demands, and later started that machine as it was. It ran, and kept every message. Only its own log told of an incompatible version. Without the finalize it erased them.

## Cause

The peers' handshake ends at the versions, before the node can learn of its removal. The old binary hangs up too, so no change of ours reaches it.

## Fix

Not built: a warning in the status, and a handshake that tells a removed node so first, which would help from the next release on.

## Tests

`runbooks.TestUpgradeFromThePreviousReleaseLetsARemovedNodeErase`.
