# An MQTT will kept a full vhost or disk from ever draining

Status: fixed

## How it showed

In an independent trial with a fleet of vans, a service with a will hung until its backlog filled the vhost. After its restart it published "online", and then got 128 of 4,067 messages in 90 s. With full disks it got 128 of 12,630.

## Cause

The will waited for room, "online" waited for the will, and the acks that would make room waited behind "online". Only a channel with deliveries may use the room that is kept for workers, and a will has a channel of its own.

## Fix

While a successor has messages to acknowledge and a publish that waits for a will, it urges that will's sender, which then counts as a worker. A publish that is already held for disk space gets the floor once its channel is a worker.
To admit every will was simpler. But devices that come and go would then use up the workers' room, and bring the deadlock back for all of them. To let the acks pass would break MQTT's fifth promise.

## Test

`core`: `TestAWillDoesNotKeepItsSuccessorFromMakingRoom`. Full disks were checked only on real processes, where the service got all 12,780 messages.

## Cost

The urge comes with the successor's next question about the will, up to 3 s later. Between nodes it needs cluster version 7.
