# A full vhost held direct replies, so its responder could not empty it

Status: fixed

## How it showed

An independent check of clients filled a vhost with 1,100 requests. Their responder answered each with 8 KB by direct reply-to, and finished one in 40 s.

## Cause

A reply waited for room, and counted as stored, although nothing stores it. The request's ack waited behind it.

## Fix

A message that goes only to reply addresses needs no room, and a reply is never charged, in a transaction or outside one. A responder that does not acknowledge is treated like a worker: its connection is blocked only once a publish of its own must wait.

## Test

`broker`: `TestAFullVHostHoldsNoDirectReply`. `TestAReplyTakesNoOtherMessageIntoAFullVHost` guards the exception.

## Cost

None without a limit on stored bytes.
