# If all the metadata's voters were restored whole, their second history could go on serving after it had been disproved.

Status: fixed

## How it showed

An independent tester of the last fixes found it. Three machines were restored from snapshots, anchors too, to a day when they were all the voters. Nodes that had joined since then reached them, and each set its files aside, as documented.
But where they were reached 4 s apart, the false history still confirmed publishes afterwards in 3 of 6 runs. Without any firewall it did in 1 of 6. In one run both halves confirmed publishes to the same queue, with different contents.

Promise 1 excludes that fault. But the guarantees said that such machines serve only until a later node reaches them.

The same tester saw once that a member which was killed within a second of joining disproved nobody. We found by reading that one more reboot of the restored machines had the same effect.

## Cause

A proof stopped only the one disk. Its node came back empty within a tenth of a second, joined the false history, which still had a majority, and was made a voter of it. Once all three had done so, no disk was left that any mark could disprove.

A new member saved its marks only once a second. And a disk remembered where it had stood only at its last start without evidence, so the next such start erased the proof.

## Fix

- The name of the set-aside directory holds the proof: the cluster, and the member that gave it. That needs no room, and is saved in the same step as the files are moved.
- The node's later runs send it with each request to join. A leader that has no record of that member refuses them, and does not replace the disproved disk while they ask. Otherwise a larger false history made voters of other nodes.
- Such a node takes a term only from a leader that has admitted it, since the false history's higher term would keep it from listening to the true one.
  And a node that has not joined asks the members that speak to it for their leader again and again, where it had asked each only once.
- A disk remembers its last 16 starts without evidence, and a new member saves its first marks at once.
- A voter concludes nothing from a mark until it has applied the joining of its own present run. That replaces the weaker condition that it be up to date with its group.

We did not have the voter pass its proof on for the others to act on. A member of a false history can disprove a true voter whose disk has once gone back, and the whole true cluster would then set its files aside.

## Test

In `internal/server/core`, each of these fails without its part of the fix: `TestASecondHistoryEndsThoughItsVotersAreDisprovedOneByOne`, `TestASecondHistoryIsDisprovedThoughItsMachinesHaveRebootedSince`,
`TestAMemberThatIsKilledJustAfterItHasJoinedDisprovesASecondHistory` and `TestADisprovedNodeJoinsTheTrueHistory`. `TestADisprovedNodeJoinsOnceItsOperatorChoosesToKeepTheHistory` shows that no node is kept out for good.

On real processes, with the tester's script and the voters reached 4 s apart, the false history still confirmed in 5 of 6 runs before the fix, and in none of 6 after it.

## Cost

The log's format is now 10, and the handshake's 15. A true voter that a false member has disproved stays out, and its copies are not repaired, until an operator moves the directory away or stops the node. Both logs say so.

The fault is outside promise 1, and these limits remain:

- A history ends only once a majority of its voters has been reached. It can replace a disproved voter that stays off for longer than `--repair-after`, or that an operator wipes.
- A restored machine that is no voter keeps its files, as before.
- A member that dies within one round trip and one sync of joining has no mark to show.

## Attack

By an independent tester, at `c61ed04`. On real processes the false history ended in 3 runs of 3, with its voters reached 4 s apart or together. After three more reboots a voter was still disproved, stayed out across a reboot, and joined within a second once its directory was moved away or its disk wiped; a new node joined too (one run of each). A true cluster that grew to seven nodes went through 132 reboots, blackouts, wipes and restores of one machine, some during a join: nobody was disproved or kept out, and none of 11,725 confirmed messages was lost. **But the fix widens a way to end the true history.** A node that had joined a started backup of the cluster, as in a restore drill, made all three voters of the running true cluster set their files aside, if they had been rebooted 3 or 6 times since the backup (3 of 3; the earlier build, 0 of 3). With two reboots the earlier build lost two voters too, and with none both builds stopped serving.

The harm to a true cluster is [mended](drill-ends-the-true-cluster.md).
