# `drover proceed-without` succeeded and changed nothing for a running node that had erased its copy, though status advised it.

Status: fixed

## How it showed

Found by an independent tester of moves, beside [another bug](recover-refused-in-mid-step.md). A move had ended, two of the three new copies had died, and the third had rebooted without knowing of the end.
Status said that the disks of the former members were old or damaged, which they were not, and advised a waiver for them. That exited with 0, and 5 s later status gave the same advice. Nothing was lost.

## Cause

A member that has erased its copy counts as silent until its removal is known. No waiver applies to a silent node that runs, since its answer will come. But this node had given all the answer that it had.

## Fix

A waiver applies to a running node once it has said that all its members are erased. As after any waiver, the copy then waits for every other holder, so the nodes that took over must answer or be given up too.
The warning also names this cause.

## Test

`TestAWaiverAppliesToARunningNodeThatHasErasedItsCopy`, in `internal/raft/rejoin`. With the tester's script the advice was given in five runs of six, and one waiver ended it in each.

## Cost

None. An operator could already have the same effect by stopping that node first.

## Attack

By an independent tester, at `57976e6`. In two runs only the running nodes that had erased their copies were given up. Status went on waiting for the two that had taken over, and nothing was lost once they returned. With those given up first, one more waiver ended the wait.
