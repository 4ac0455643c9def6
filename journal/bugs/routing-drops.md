# Routing dropped confirmed messages that RabbitMQ delivers

Status: fixed

## How it showed

0 of 20 arrived in each of three cases: an empty `x-dead-letter-routing-key`, a dead letter that was bound by a key in its `BCC`, and a header sent as bytes to a binding that has it as text.

## Cause

An empty key stood for none. `BCC` was removed before the message was stored. Headers were compared with their types.

## Fix

The settings say whether there is a key. `BCC` is stored under a header that clients never see. A headers exchange takes bytes as text, and a whole float or a timestamp as an integer.

## Test

`broker`: `TestADeadLetterIsRoutedByAnEmptyKeyOrByItsBCC` and `TestHeadersMatchWhateverTheirTypes`.

## Cost

A message keeps its `BCC` on disk, where it counts towards the limit on properties. The format of queues' settings has changed.

## Attack

An independent check reran the three scenes on real processes: 20 of 20 arrived in each.
