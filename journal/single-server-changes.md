# Moving a group with single-server changes

## The problem

A drain moves thousands of copies while leaders crash and targets die. The known failures of other
systems come from remembering a plan: a marker for "change in progress" that is never cleared, a
metadata record that disagrees with the group, a fixed order (promote, then remove) that is wrong when a
node is dead. So `reconcile.Next` remembers nothing. It maps what the leader sees to one step.

Single-server changes have a known hazard of their own: two uncommitted changes from different terms can
form disjoint majorities (Ongaro, raft-dev, 2015). The caller of `Next` must first commit an entry in its
own term. Each change also names the configuration version and placement generation that it was decided on,
and every copy rejects a stale one when applying it.

## Options

These were compared by reasoning; only the last was built.

| | why not |
|---|---|
| Joint consensus | Has a state to leave after a crash, and needs a majority of both sets meanwhile. |
| Always promote, then demote | With C dead, {A, B, C, D} needs all three live nodes. If D then dies the queue is stuck. |
| Always demote, then promote | With nobody dead, {A, B} bears no failure. |
| A table of cases | Says nothing of all three leaving, of 1 to 5 copies, or of a second failure in mid-move. |
| **Parity** | |

The failures a group can still bear (its margin) change only with the parity of its voters. From an even
number no step lowers the margin, and from an odd number none raises it. So: from even, step at once; from
odd, step only when the next step is ready too. Every order in the table of cases follows from that.

## Cases that needed thought

- **A target dies after its promotion.** Demoting the leaver would keep the margin at 0, which looks safe
  but is below where the move began. The dead voter is demoted instead, even though it is desired.
- **A learner's node dies.** It is removed when the planner picks another node, not before. Dropping it at
  once would throw away a large transfer whenever the leader's detector blinks, and gains nothing.
- **Live but silent** is not dead, and blocks only what needs it: a fresh majority, its own promotion, the
  demotion of the voter whose place it has just taken, and a shrink that would rest on it.
- **A stayer is dead and no node can replace it.** The leaver stays, and the queue is reported. Swapping it
  would not lower the margin, but would pass through a quorum that needs one more node.
- **Leadership.** The leader is demoted last, so a move needs at most one transfer. It needs two if the
  preferred leader is behind at that moment: a function without memory cannot wait for "a little while".
  The generation is adopted before any transfer, or a successor with an older placement would hand back.

## The check

    go test ./internal/control/reconcile -run EveryState -deep -v -timeout 30m

It starts from every sequence of up to 5 members and every mix of up to 7 (voter or learner, desired or not;
ready, silent, dead or lost), with each leader, each preferred leader, up to five desired nodes and five
patterns of who may lead. That is 110,120,315 states, in about 20 CPU-minutes; all pass. Without `-deep` it runs a
subset. Each step must have fresh majorities before and after, and must keep the margin. Each run must end,
stop only for a dead desired node, and converge once that node is replaced. With nothing in the way it must
use the fewest possible changes and at most one transfer. It checks decisions, not Raft or messages in flight.

## Admission

Our first answer, a window of concurrent moves, did not survive a real cluster. See [pacing.md](pacing.md).

## Where the starting order was wrong

To replace a dead C by D, the design demotes C first, so that the quorum does not depend on D. The cost, that C's return
cannot help for one step, looked small. Three simulator seeds in 36,000 paid it, and in each C had only been restarting or
paused: *one* lost disk, A's or B's, then ended the group. Promoting first fails only if C never returns *and* a second node is
lost for good. So a C that is merely down is now demoted after the promotion. One that an operator has retired, or that has
outlasted its grace period, keeps the first order, since it probably will not return, and a target that dies must not block its drain.
That left the window for those, which [reserves](reserves.md) close.
