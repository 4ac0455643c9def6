# A closed vhost, an import or a lost permission used up the attempts of a worker's jobs

Status: fixed

## How it showed

An independent check of clients refused a worker's results for 10 s in three ways: by `max-stored-bytes` of 0 behind an exchange, by an interrupted import, and by a narrower write permission.
The worker reopened its channel after each error. A delivery limit of 20 then dropped all 30 jobs, with no result. A renewed token that no longer covered the vhost charged too.

## Cause

An error charged its channel's deliveries unless the place that raised it said otherwise. [The last fix of this kind](small-limit-drops-a-workers-jobs.md) had changed only one such place.

## Fix

An error now charges only if it is marked as the client's mistake (`amqp.Error.IsMistake`). That covers publishes, operations and the errors that close a connection.
A worker often leaves of its own accord after a nack, a refused link, or an error on its other channel. So its leaving charges nothing for the next 2 s either.
Each channel is excused only once, or steady nacks would shield a message that crashes its worker.

## Test

`broker`: `TestAnErrorThatDependsOnTheClusterChargesNothing`, and `TestAJobThatMakesItsWorkerErrIsCharged` for the mistakes that the first fix had missed.

## Cost

A message that crashes its worker is not charged if each life of that worker is also refused something, and ends within 2 s of that.

A publish to a missing exchange still charges, so an exchange that stays deleted can use up the attempts of good jobs, as in RabbitMQ.
We first made that blameless too. One job that named a wrong exchange then stayed first for ever, and 0 of the 10 behind it were done.
