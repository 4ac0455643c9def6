# `metadata-recovery` judges the wait that the guarantees allow

The act required that every queue confirms within 60 s of a blackout beside four dead nodes. P31 and P94 have since been [reworded](slow-copies.md), so it failed in every run.
An independent check, which wrote none of the product's code, judged the new words and replaced the act's judgement. [An independent reader](review-after-births.md) has since read this change.

## Are the words honest?

Yes. A copy that cannot show that its disk is current must not vote, by promise 6, and no timer may end that. The wait confirms nothing falsely, loses nothing, and is caused by no change of Drover's.
The guarantees list the case, the README has it among the known issues, and [its bug](../bugs/blackout-beside-a-dead-node.md) stays open. It still costs service: 27 of this act's 31 queues wait.

## What is required now

The faults, the workload and the first 60 s are as before. With `--name-anchors`, and in `metadata-runbook`, no queue may wait, as before. Otherwise:

- A queue without a copy on a dead node confirms within those 60 s.
- The status at every node names each awaited node, and no running one. The log names them too, and `explain` names one for each queue.
- `proceed-without` exits with 3 and ends no wait. With `--accept-risk`, every queue confirms within 60 s, and all that waited is flagged.
- In the new act `metadata-return` the nodes come back on their disks instead, and every queue confirms within 60 s, unaided.
- Every confirmed message is delivered. The old act left 297 that counted neither as kept nor as lost.

## Can it fail?

On c9d9ed9e the old act broke P31 and P94, and both new ones held. With a `proceed-without --accept-risk` that exits with 0 and does nothing, P31 and P94 broke.
Four planted violations are caught: a loss in a queue that waited, a missing flag, a wrong report, and a wait that outlasts the node's return.
