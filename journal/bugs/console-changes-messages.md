# The console changed messages

**The problem.** An independent check published the header `1234567890123456789` from the console, and a consumer got `1234567890123456800`. An unknown property was dropped with "saved".
"Move dead letters back" flagged every message of an ordinary queue as redelivered, and Cancel did not stop it.

## Values

The first guess was that only JavaScript's numbers were at fault. The Go side changed values too: it turned an integer beyond 64 bits into a float and `1e999` into infinity, wrote the float `1.0` as `1`
(so the command line published an integer), rounded large integers under `columns=`, kept the last of two equal keys, and replaced bad UTF-8.

- The browser sends typed JSON as it was typed, and the node is the one place that checks it (`amqp.CheckJSON`). Answers keep their digits through `JSON.rawJSON`, which needs a browser from 2025. A parser of our own would have run in older ones.
- A float is accepted if it is its own shortest form, or its own digits at a greater length. Demanding an exact binary value would refuse `0.1`. Demanding the shortest form would refuse what `%.17g` prints.
- Imports are not checked. Exports of the first release write the float 1e20 as an integer, and must still load.

## Moving back

A queue hands out only its first message, and one that is given back is flagged.

| option | verdict |
|---|---|
| A new way to give a message back unflagged | It changes the queue's state machine and its promise about first deliveries, and the move would still keep a whole queue from its consumers while it ran. |
| Refuse a queue whose first message is no dead letter | A queue with one letter at its head would still be flagged whole. |
| Browse ahead, take only the run of dead letters, and stop before any other message | **Chosen.** It costs one browse for 1,000 letters. `pass_others` goes on past other messages, and says that it flags them. |

If a consumer takes letters between the browse and the get, the move can meet one ordinary message, and flags that one. The quarantine is always passed through, since no application consumes it.

For progress, the page could have asked for 100 letters at a time. Each request would then meet the letters that cannot move again. So one request streams a line for each letter, and hanging up stops it.
The node always stopped on a hang-up: Cancel had only closed the dialog. Now closing any form aborts its request.

## Tests replaced

These held the old default of going past other messages. They now send `pass_others`, and assert the same as before:
`TestLettersThatAMoveBackLeavesDoNotTimeOut`, and the scene about dead letters in `TestDailyWork`.

## Attack

An independent check published 20 odd sets of properties over HTTP, on real nodes. Ten were refused. No header value changed. A `delivery_mode` or `timestamp` of 0, an empty `message_id` and empty headers were read back as absent,
and of two properties that differ only in case the last one won. Those were not mended.
A move of 1,504 dead letters, two of them of 15 MB, stopped before the two ordinary messages behind them, and the first of those was not flagged.
