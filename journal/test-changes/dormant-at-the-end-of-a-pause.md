# A test that the simulator's own waking defeated

An independent reader has since [checked the tests of that time](review-after-shelves.md), and lists what was not read.

`TestPausesEndOnTimeThroughAMoveAndAPowerCut` failed on seed 1 with "the leader is not dormant". That check makes sure that a pause ends on a dormant copy.
It used to ask whether the queue's state was folded, and [now asks](shelves.md) whether the copy has dropped its Raft. But on that seed the simulator itself wakes each copy's Raft after one turn in 30, and puts it to sleep after one in 300.
Sampled every 4 s, the leader was dormant 2 times in 31 on seed 1, and always on seed 0, which has no such waking.

The scene now stops that waking once the move and the power cut are over. Its seeds, workload, times and checks are the same.

We first guessed that the queue slept on a shelf and woke ahead of its deadline. It does not board at all, and failed the same way without shelves.
