# A plain delete drops the `at-least-once` letters that have filled the disks

Status: open

## How it shows

A queue's dead letters have no route, and pile up until the disks are full. A client deletes the queue. The letters are dropped, where a delete on roomy disks [keeps them](delete-drops-letters-without-a-route.md).

## Cause

A delete must free a full disk, and these letters are what fills it.

## What is fixed

Any delete on full disks used to drop them, if the queue had over 1 MiB. So they went although the ready messages had freed the disks, or although another queue had filled them.
They are now dropped only if they are over half of what the queue held, and only while they are more than the disks' last room could take in one write. That is about 500 MiB on a disk of 20 GiB or more.

## Why it is open

No rule can both keep these letters and free their room, so this is a choice between the two.

| option | verdict |
|---|---|
| Keep them until an operator deletes the closed queue too, as for a target that is full | It loses nothing, and needs less code. But the first delete would succeed and leave every publisher blocked, which `TestADeleteFreesDisksThatLettersWithoutARouteHaveFilled` forbids |
| Refuse the delete | The same, and a purge leaves letters, so no client could free the disks |
| Drop only half of the queue's bytes, and quarantine the rest | Built. In the simulator the quarantine had 210 of about 460 after two minutes, and the queue had not ended |

Letters that their targets have taken still count, if they are behind one that waits. So one letter without a route can be dropped for their room.

## Tests

`sim`: `TestADeleteKeepsTheLettersThatHaveFilledTheDisks` is expected to fail. `TestADeleteThatFreesTheDisksOfReadyMessagesKeepsItsLetters`, and `queuehost`: `TestADeleteKeepsLettersThatTheLastRoomOfFullDisksCouldTake`, show what is fixed.
