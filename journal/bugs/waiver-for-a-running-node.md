# Status advised `drover proceed-without` for a node that was running, and the command accepted it.

Status: fixed

## How it showed

The advice showed for up to 4 s after a start, and beside a node that had founded a second cluster. In a cluster of nine, the list of blocked queues went on naming the metadata's own leader for 25 s.

## Cause

A node that had not yet answered counted as silent. The advice had been mended since, for nodes that the waiting copy hears. The command still recorded a waiver for a node that had just answered its own survey,
and status repeated whatever a copy had last reported.

## Fix

Status leaves out the nodes that are up when it names missing answers. The command refuses to give up the answer of a node that answers it. A running node whose disk is old can still be named, since only that ends such a wait.

## Test

`TestStatusAdvisesNoWaiverForTheAnswerOfANodeThatIsUp`, in `internal/control/controller`,
`TestNoWaiverIsAcceptedForTheAnswerOfANodeThatRuns`, in `internal/control/registrar`, and `TestANodeThatRunsIsNeitherAdvisedAgainstNorGivenUp`, in `test/sim`.

## Cost

None.
