# A disk that counted as repaired too soon

## The problem

At `4954572`, `TestSickDisks` found an entry or a body that was not on a majority, with seeds 3013929, 3017851, 3019660 and 3040033.
We printed the log's segments at the moment when the simulator took a disk for repaired. Each time the head segment was known to be damaged, and nothing had been copied out of it.
The node reported no damaged copy, because it learns which records are lost only by copying them. A restart at that moment would have cut a stream short, by 12 to 36 entries in the first three seeds.
Status uses the same count, so an operator was told the same.

## What changed

| fault | fix | test |
|---|---|---|
| Only copies with known holes were counted. | A damaged segment counts until a manifest without it is durable. With such a count alone, all four seeds pass at that commit. | `TestADamagedHeadIsLeftAtOnceAndCountsUntilARestartWouldNotReadIt` |
| The log left a damaged head at its next tick, up to 1 s later. | It leaves at the end of the turn. That shortens the repair, and would not have been enough: a later entry is of no use if an earlier one is lost. | the same |
| A retried write replaced its file by a copy, with zeros for what could not be read, and told nobody. | The segment counts as damaged. | `TestARetryThatCannotCopyTheFileReportsTheDamage` |
| A run ended between the write of a cold repair and its sync. The next run's scrub read the block from the kernel's cache, and a power cut brought the damage back. | The scrub syncs each cold file once in a run, before it reads it. | `TestWhatTheScrubHasPassedSurvivesAPowerCut` |
| A stopped copy adopted a checkpoint far beyond its log, lacked all that it had missed, and still helped to commit. | It is filling, as after any snapshot. | `TestACopyThatAdoptsACheckpointBeyondItsLogHelpsToCommitNothingUntilItIsWhole` |
| A new era ended a voter's filling while a whole copy was serving it. | It does so only once nothing has been fetched for 5 s in that era. A whole copy that is away for those 5 s still does not count. | `TestANewEraDoesNotEndAFillingThatAWholeCopyCanFinish`, `TestANewEraEndsAFillingThatGetsNowhere` |

The simulator's audit of bodies also glanced at the replica of an earlier run, if a restarted one applied an entry in its first turn. That only chose when disks were read, and caused none of the four failures.

For the cold repair we considered recording damaged blocks in the log. Each repair would then wait for a sync of the log, and a disk whose reads all fail would rewrite a long list again and again.
So a restart still forgets damage to cold blocks, until a read finds it again.

## What is not mended

A copy that adopts a checkpoint drops the log entries which that checkpoint has spilled, and then fetches the blocks. If those are damaged on both other copies, it has dropped the only sound one.
The test `TestACopyThatAdoptsACheckpointKeepsTheOnlySoundCopyOfAMessage` shows that. A leader's snapshot is installed by the same code. We reasoned about three remedies, and built none.

| remedy | why not |
|---|---|
| The copy is filling, even within its own log. | That keeps no body. It would also vote as if it lacked entries that it has acknowledged, which is unsafe. |
| It fetches the blocks before it adopts. | It needs room twice, and stays stopped if a block is lost, while `drover salvage` needs a leader. Its sound entry would still reach no consumer. |
| It sets its entries aside first. | An ordinary repair would leave files that only an operator may delete. |

A cure must rebuild a block from entries. For that, some copy would have to remember what each spill was made of until every member has written it. That has [since been built](bugs/snapshot-frees-the-only-sound-copy.md).
