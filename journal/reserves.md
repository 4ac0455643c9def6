# Reserves: the step with two voters

## The problem

To replace a dead voter C by D in {A, B, C}, a queue demotes C and then promotes D. For a round trip it has two voters. If A or
B lost its disk just then, the queue stayed down until an operator ran `drover recover`, **even when C came back intact**. Had we
changed nothing, A and C would have carried on. So our own change cost the queue its majority, against promise 3.

The simulator found it in about one seed of 40,000, and had a rule to keep out of the way of most such cases. We first narrowed the
window twice (fresher answers; an answer from after the learner joined). The rate did not fall: 6 in 415,500 seeds before, and 6 in
251,250 after. The window was the step itself.

## Options

Only the last was built. The others fell to the counter-example beside them.

| | why not |
|---|---|
| Accept it, and excuse it in the simulator | Judged a weakening of the test ([test-changes](test-changes.md)). |
| Always promote first | Would pass the simulator, where nodes come back. But with C dead for good, the death of D stops the queue, and dead targets are the main job. |
| Joint consensus | Closes it. But that the reconciler makes single-server changes is a fixed part of the design. |
| Recover unasked, once the metadata knows that the disk is gone | Needs proof of loss, which a machine that never returns does not give. Leaves one copy that confirms alone. |
| A virtual third voter, which says what C and D both say | If D has the longest log it refuses A, and cannot stand itself. Nobody is elected. |
| **Count either way** | |

## What won

The two orders pass through {A, B} and through {A, B, C, D}. We had taken that for a choice. But a majority of the four always has A or B in
it, and meets every majority of {A, B, C} and of {A, B, D}. So both can be in force at once, and *each copy may pick for itself* which to count,
at any time and with no entry. A voter counts the pair while its partner is there, and all four when it is not. C and D, the reserves, always
count four, so they can stand.

The log still holds only single-server changes, and Raft still counts plain majorities. The demotion names its heir, which marks the two
reserves; promoting or removing one ends it. To be plain about it: the sets that can decide are exactly those of joint consensus between
{A, B, C} and {A, B, D}. What differs is that no entry changes two servers, and that there is nothing to leave: the promotion was due anyway.

What needed care:

- **Next to a group of one it is unsafe.** {A} misses {B, C, D}. So only a demotion from three makes reserves, and a pair that has them cannot demote.
- **A third learner.** Our first version made *the* two learners the reserves, which left out every queue that moves two copies at once.
  With the heir named, {A, B, E} would miss {A, C, D}, so only a reserve can be promoted.
- **When the heir fails, or is no longer wanted.** Our second version dismissed the reserves and then promoted E, and we thought that its bare step
  took three failures to hit. Ambush 6599, one of 33,000, did it with two: B had died unnoticed, and the reserves committed their own dismissal.
  Now one reserve gives way to E, which is safe because the other stays. A queue of three is never a bare pair.
- **Both reserves come at once.** With one added, a leader would commit on {A, C} for an instant.
- **Reserves are witnesses.** What A commits with them is not on B, so after a restart A must ask them whether its disk is an old one.

## The check

`TestMajoritiesMeetWithinAConfigAndAcrossAChange` tries every change that any group of up to six replicas can make, and every way to
split its members. `TestEveryStateWithReserves` does for the reconciler what `TestEveryState` does. The simulator's rule that spared such
groups is gone, every commit of a pair is read back from the disks, and `TestAmbush` aims faults at the step: 3,000 seeds have 8,648 such pairs
and 5,478 aimed faults. The six seeds pass. Four faults were planted:

| planted | caught by |
|---|---|
| no reserves | `TestAPairThatLosesADiskGoesOnWhenTheDemotedVoterReturns`, 10 runs of 10 |
| reserves cannot stand | `TestAReserveWithTheLongestLogIsElected`; 6 ambushes in 1,000 |
| one reserve is enough | `TestAPairGoesOnWithBothReservesButNotWithOne`; 4 ambushes in 1,000 |
| reserves are no witnesses | `TestReservesAreWitnessesToAnOldDisk`, once it took a checkpoint first; no ambush in 1,000 |

An independent check added `TestAnyChangesAndAnyCountingAreSafe`. Its leaders make any valid change, whoever is down; its voters switch
their counting and campaign on a whim; and the network splits just as a change is applied. It looks for two leaders in a term, two entries at
an index, a panic in Raft, and a group that does not recover. 4,000 seeds pass (`-turmoil=4000`). Of 400, "one reserve is enough" fails 58, and
"a third learner may be promoted" fails 2. **Before the splits were aimed at the changes, it caught neither in 200.** Reading found
[one stall](bugs.md), with a quarantined leader.

## What is left

If A or B is lost, both reserves are needed. So a queue whose heir D is gone for good as well takes `drover recover`, even if C returns.
That is three failures. D's must come within the one round trip, but the loss of A or B may come at any time until another heir has caught up.

A voter goes by whether its partner's node is alive. A partner that has restarted and is not yet cleared is waited for, although the reserves
could stand in: for the witness wait, or for as long as the metadata has no majority. `safe-to-stop`, the status and the check for being cut
off also count only the pair. All of these are by reading, and end with the promotion.

## Five voters

The simulator later found the same gap among the metadata's five. One voter's disk was lost and another was cut off and being drained. The leader demoted
that one, and lost its own disk before it could promote the successor. Two of four voters were left, for good, although only two of five disks had failed.
Five have no reserves, and need none: by way of six they bear any two losses. So they now always promote first.

Since then every replacement goes by way of reserves, in groups of five too, and the stalls under "What is left" are mended: see [the bug](bugs/rack-dies-in-drain.md).
Later still, the library came to count both sides itself, and reserves to serve [any change of voters](bugs/steps-between-sizes.md).
