# A deleted user, an old password and a withdrawn permission went on working

Status: fixed

## How it showed

On real processes, a deleted administrator finished a slow request a minute later, and made another administrator. A paused AMQP handshake survived a new password.
A connection took on the rights of a new user of the same name. By reading, a consumer also kept its queue after its user had lost the right to read it,
and a command that waited at a cut-off node was sent after the heal, whatever had become of its user.

## Cause

A login was checked once, at the start, and then stood for a name.

## Fix

- Each user has a serial number, and a connection or request belongs to that.
- `connection.open` checks that the user and its password are still those of the login.
- An HTTP request is checked again when it gets its turn, after each read of its body, before each step that it takes on the loop, and before its command is sent or sent again.
  The answer to a question is dropped if the user has gone meanwhile.
- A change of permissions closes, with 403, each channel that consumes from a queue that its user may no longer read.

## Test

`TestASlowRequestDoesNotOutliveTheRightToIt` (`admin`), `TestAPausedHandshakeDoesNotOutliveItsCredentials` (`gateway`), `TestAConnectionDoesNotPassToANewUserOfTheSameName` and
`TestAConsumerEndsWithTheRightToReadItsQueue` (`broker`), and `TestACommandThatWaitedOutACutIsNotSentForADeletedUser` (`controller`).

## Cost

A user's record has a new field. RabbitMQ lets a running consumer keep its queue, and Drover now does not. A login that is under way when its password is set again is closed with 320.

## Attack

An independent check reran the scenes, and saw the tests of handshakes and slow requests fail without the fix. On real processes it tried peek, move-back, salvage, finalize and the lists with seven kinds of user across two vhosts,
and 21 logins by certificate or through the PROXY protocol. Nobody got more than is documented.
