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

## A second attempt to refute the proofs

**What is proved.** Let Q be a quorum that includes the silent node, and that can serve by itself when that node returns. Suppose that every other member of Q has restarted, and that the faults which we promise to bear let all that those machines store go back.
Then the others must wait. For Q may have served while everybody else was off or cut off, and the running nodes hold the same bytes either way.
`TestThreeVotersCannotAvoidTheWait` and `TestFiveVotersCannotAvoidTheWaitAfterABlackoutBesideADeadOne` play both histories in the model, and compare what the nodes hold. The rest of this section is reasoning.

So a cure must keep Q from serving, or use something that does not go back. Each premise was attacked:

| attack | outcome |
|---|---|
| The manual's proof has A die as B loses power, but in the bug A has been dead for long. | That does not help. A returns just as C is cut off, and C sees the same. |
| **The proof has no clock.** Let B deal with a returning A only with C's consent, or a time T after it last heard C. If B is back from a power cut within T, C can then vouch for it. | This is safe, so the proof does not cover it. But T must outlast a reboot, and "C dies, and A returns" then stops a sound majority for T. We hold that case to 3 s, and no machine boots in that. So the proof covers every outage that is longer than Q's own recovery. |
| The same for a blackout, with the wall clock: a disk says until when it will not deal with A. | It has the same price. And a machine without a battery sets its clock from its disk, so the clock goes back with it. |
| **The proof does not cover a named anchor,** which is not supposed to go back. | True, and the cure above would work. But today a named anchor that is restored, or that the data has run without, loses nothing unless most of the metadata's voters go back too. With the cure, one such machine of three would lose confirmed messages, or two of five. `TestASuspensionThatComesBackWithTheDisksLosesAnEntry` is that scene. So it does trade protection against old disks, and is rejected. |
| B stops in order, and only then A dies. If B knew that a reboot follows, it could name a witness although nobody is dead yet. | The proof does not cover this, since Q then cannot serve without the witness. But B must name one of the two, since either could otherwise let it back in without the other's knowledge. If that one dies, B waits. So it cures half of this one case, and needs a sure sign of a reboot. It is not built. |
| Inode numbers and change times show a directory that was copied back. | A snapshot of the volume keeps both. |
