# Two more cures for a blackout beside a dead node

If all machines lose power while one is dead, [its queues wait](rebooting-beside-a-dead-node.md#what-no-design-can-do), and all do if it was a voter of the metadata.
An independent check of known bugs found that proof valid, but narrower than it had been taken to be, and named two cures. Neither is built.

## Trust the metadata's suspensions, if three voters must lift them

From five nodes up, a suspension would be lifted only by three voters other than the node that returns. It would then count after a blackout, without a receipt.

That is safe unless those voters go back in time together with the disk. `TestASuspensionThatComesBackWithTheDisksLosesAnEntry` gives the model such a record, and it loses an entry although only one of the queue's copies has failed.
A snapshot of all machines does just that, and [it has lost messages before](bugs/restored-machine-keeps-its-receipt.md). So this cure trades the protection against old disks for the wait, and is rejected.

## Let the metadata's voters suspend a dead one, in a named anchor

A named `--anchor-dir` is never put back, so a voter could note there that it deals with the dead one no more. In the model that is an ordinary suspension, which is safe.
`TestSuspensionsWouldEndABlackoutBesideADeadVoterOfThreeButNotOfFive` plays the blackout with the real rules of rejoining:

| voters | after the blackout |
|---|---|
| three | The two elect a leader. |
| five | The four still wait. |

I had expected both to serve. But a copy excuses only a quorum of itself and nodes that it has suspended, and of five voters the dead one forms quorums with *two* that are in doubt.
That needs a further rule, by which a quorum is covered if all its other members have suspended the dead one. With the anchor's new format, and a way to lift a suspension without a leader, that is three new mechanisms at the place where a mistake loses data.
They would change nothing under the default flags. So it is possible, and left unbuilt.
