# Two disks that went back around the removal of one of them could lose confirmed messages, although only one was still a copy.

Status: fixed

## How it showed

The model found three such histories, in a new scene with two old disks, a learner and three changes of members. None has been seen in the simulator or on real processes.
In each, C leaves the group and its disk goes back, which is no failure of the group's. A's disk goes back too, and B has lagged. The three then elect a leader that lacks a committed entry.

## Cause

A rejoining copy relied on an early answer from the new member D, or did not wait for D.

1. The group had four voters, and shrank after D had answered. Only a holder that was no voter counted as a sign of a move, so there was no fence.
2. C had excused D while that was a learner. D's early answer showed it to be a voter, and an excused voter is not waited for.
3. C, as a caretaker, committed its own removal after D had answered. An erased member calls for a fence, but one that had gone back did not.

## Fix

A copy also fences if it needs the holders of a group with more than three voters, or if a learner is in doubt. It spares an excused voter only if that was a voter on its own disk too.

## Test

The model's scenes `move/a failed disk is left behind by shrinking`, `move/a disk that has left has excused its successor` and `move/a caretaker leaves and goes back`.

## Cost

After a power cut, a queue that is moving or has four copies may need one more election.

## Attack

By an independent tester, at `8c08065`. 46 random rounds on eight nodes each put back an old disk after a suspension had been lifted, with one copy behind and another dying 0 to 4 s later; 24 had a drain. None of 49,191 confirmed messages was lost or reordered, and every round converged unaided. The model's narrow orders around a removal were not aimed at.
