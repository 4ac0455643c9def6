# `drover connection close --user` reported success, and passed over a node that was paused.

Status: fixed

## How it showed

An independent tester of the operator's tools found it. A node was paused until it showed as down. The operator changed a leaked password and closed that user's connections, and both commands succeeded.
When the node went on, the old connection took 100 of 100 new messages, in 3 of 3 runs. That breaks P95.

## Cause

Nodes that were down were not asked, and not reported as silent. A close is not saved, so the node did not take it up later.

## Fix

A close asks those nodes too. If one does not answer, the request fails with 503 and names it. The connections on all other nodes are closed. In the tester's script the command now fails, and the old connection takes nothing.

## Test

`TestClosingAUsersConnectionsNamesANodeThatIsDown` in `interop`, on real processes.

## Cost

Beside a dead node the command takes 2 s and fails, until that node is back or has been removed. To close one connection that exists still succeeds.

## Attack

By an independent tester, at `928eb7d`. Holds. The command failed and named the node when it had just been paused, 10 s later, and when it was dead; repeated after the pause, it closed the connection. Its message ends with needless advice about `recover --metadata`.
That advice has gone.
