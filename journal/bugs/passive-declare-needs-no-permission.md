# A passive declare showed a queue's counts to a user without any permission on it

Status: fixed

## How it showed

An independent review of the guards found it.

## Cause

We had copied RabbitMQ 4.2.5, which checks nothing there.

## Fix

Any of the three permissions on the queue or the exchange is now needed. RabbitMQ asked for `configure` in 4.2.6, which broke Spring's listeners, and then settled on this rule (its pull request 16272).

We allow two things more, so that programs which worked go on. A user who may write to the default exchange can publish to every queue, and so may ask about it. And anybody may ask about the exchanges `amq.*`, which every vhost has.

## Test

`broker`: `TestAPassiveDeclareNeedsSomePermission`.

## Cost

A monitor that counts messages over AMQP needs a permission.
