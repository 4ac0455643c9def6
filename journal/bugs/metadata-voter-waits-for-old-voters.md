# The metadata had three sound voters of five and no leader, for good, so every restarted queue waited too.

Status: fixed

## How it showed

In the simulator at `c0b141e`: Seeds 20365676, Ambush 20371545 and SickDisks 20434086. Status named no node to start or to give up.

## Cause

A metadata copy whose disk seems sound stays silent until a majority of the voters has checked its mark. It took the voters from its own log, or from the last leader that it had heard.
A voter that restarted just after a move had neither up to date. Most of the voters that it knew were gone, and no leader could be elected without it.

## Fix

After a second, such a copy asks whoever speaks to it for their committed configuration, and a majority of the newest will do too.

That rests on no more than the rule did already. The check is against a later run of the same disk on another machine. Voters that the leader had named counted before,
however long ago it named them, and a configuration from a member counts only if it is newer than the copy's own.

## Test

`TestAVoterWithAnOutdatedConfigurationIsVouchedForByTheNewOne`. The three seeds pass at `c0b141e` with this change alone. The model of evidence has no changes of members, and does not cover this.

## Cost

None.

## Attack

An independent check saw the test fail without the fix, and found no harm by reading or in [the seeds](../last-seeds.md#after-the-last-fixes), which also move disks between machines. The argument is still not modelled.
