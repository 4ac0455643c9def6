# A disk or a node that stood still made a purge, a delete or a new policy drop dead letters.

Status: fixed

## How it showed

Found by reading, and then shown in simulation. A limit had taken 4,990 messages for a dead-letter exchange, and the queue's cold files could not be read for 12 s. After a purge or a change of policy, 218 arrived.
A delete also dropped the letters whose target, or the metadata, had not answered for 10 s.

## Cause

Each of the three waited only while letters moved. Ten seconds without progress were taken as proof that none would come.

## Fix

- A delete drops waiting letters only on the leader's word that an attempt which began during the wait was turned away: it found no route, a full target, or no room (`Forwarder.Refused`).
- Without that word, a delete is refused with 541 after 20 s without progress. So is a purge or a delete while messages that have died cannot be read.
- New settings wait for those messages without a time limit.

## Test

`queuehost`: `TestADiskThatStandsStillDoesNotEndTheWaitForDeadLetters`. `broker`: `TestADeleteDoesNotDropLettersWhoseTargetOrRouteIsOnlySilent`. Both fail without the fix.
`TestOnlyAPlainDeleteDropsLettersThatAreStuck` and, in `sim`, `TestAQueueWhoseLettersFindNoRoomCanBeDeleted` show that a delete is still the way to be rid of letters that are turned away.

## Cost

A queue whose letters wait for a target without a majority cannot be deleted until that target is back or recovered. If they lie in a page that every copy has lost, the purge, the delete or the policy needs `drover salvage` first.
The deletion of a vhost waits for none of this. An update has one more byte, so the peers' handshake has format 16.
