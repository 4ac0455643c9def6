# Letters that were republished to the quarantine could not move back

Status: fixed

## How it showed

An independent check of the operator's tools salvaged ten letters from `amq.quarantine`, and republished them. `quarantine move-back` left all ten, and said that their queues were gone or full, which they were not.

## Cause

The quarantine stores the name of a letter's queue in front of the message, where no client can write it. The salvage dropped that name. So did `migrate`, to a target that has a quarantine.

Such a letter also took the TTL of its `expiration`, although nothing else expires in the quarantine.

## Fix

The salvage file has `died_in`. Both movers send the name in a reserved header, which only those who may speak for others can write, and the gateway stores it in front again.
A message that is moved to the quarantine gets no TTL. The stored form is that of v0.4.0, so this waits for no version.

`x-death` could not serve, since a client can forge it and some letters have no room for it.

A letter from a file of v0.4.0, or one sent to a node of v0.4.0, has no such name. It stays, and the command now gives "unknown" among its reasons.
[One case is open](moved-letter-has-no-room-for-its-queue.md).

## Test

`interop`: `TestLettersThatAreBroughtToAnotherQuarantineMoveBack`, `TestARepublishedLetterDoesNotExpireInQuarantine` and `TestALetterInQuarantineWithoutItsQueuesNameIsLeftForThatReason`.
