# A dead connection whose publish waited for room kept its exclusive queues and its memory

Status: fixed

## How it showed

An independent review of the design found it by reading, and showed three forms on real nodes with full disks.
A dead subscriber's exclusive queue kept the disk full. Its restarted service got 405 for that queue. After 5,040 publishers had given up, their node refused the consumer that would have made room.

## Cause

A circular wait. A held publish was given up once its channel had ended, and a channel ended once it had no publish left. So that test could never be true, and no test had a publish wait beyond its client.
The connection's queues and memory were given back only after its last channel.

## Fix

A connection's end no longer waits for its publishes. Its memory and its places in the tenants' limits go back at once. Its exclusive queues go as soon as no ack or reject is waiting, which takes 2 s at most.
The publishes may wait for room for 10 s more, and are then dropped. None of them had been confirmed.

| option | verdict |
|---|---|
| Drop held publishes at the close | It is one line, and passed the three scripts. But most waits for room end within a round trip, and a script without confirms exits as soon as it has written. It would lose messages on disks that are merely busy. |
| Keep them without a limit, within the share of lingering connections | What is kept would depend on who died first, and a blocked channel without a client would stay in the status. |
| **Keep them for 10 s** | Chosen. Meanwhile each such channel is still charged its 2 KiB, and its messages count as input. |

## Cost

An unconfirmed publish of a client that has gone is dropped if the disks stay full for 10 s. It used to be stored whenever room came. A full vhost has always dropped it at once.

## Tests

`sim`: `TestADeadConnectionOwnsNothingWhileTheDisksStayFull` and `TestDeadPublishersLeaveMemoryForAConsumer`. `TestAShortWaitForRoomDropsNoPublishOfAClientThatHasExited` guards against the first option.
