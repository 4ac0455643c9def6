# An orderly close in a full vhost refused a worker's result, and counted its ack

Status: fixed

## How it showed

An independent check of recent fixes had a worker publish a result of 50 KB, ack its job, and close in order, while its vhost was at `max-stored-bytes`. The job and the result were both gone in every run, over AMQP 1.0 and over AMQP 0-9-1 with confirms. v0.7.0 has it too.

## Cause

`Channel.Close` fails what waits for the vhost. A client that waits for its close still counted as one that can be told, so the nack let the ack behind it pass. But that client could no longer send the result again. An earlier fix had covered only results that were stored in exchange for a job.

## Fix

A publish that fails after its channel has begun to close undoes the acks behind it (`isRefusedTooLate`). The rule is where the answer arrives, and not in `AbandonIfBlocked`, since a connection's close also ends the wait for a full disk or for a leader.
A refusal by a length limit is left as it was: the close does not cause it, and the message may be a dead letter by then.

## Test

`broker`: `TestAJobComesAgainIfItsWorkersCloseRefusesItsResult`, for both protocols. The case that showed it passes on three real nodes, for both too. Full disks and outages are covered by reading only.

## Cost

The job comes again, and that counts towards its delivery limit. The channel ends with the error for an undone ack, whose words speak of a publish without confirms.
