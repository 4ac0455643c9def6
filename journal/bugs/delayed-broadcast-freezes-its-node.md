# One delayed broadcast froze its node

Status: fixed

## How it showed

An independent check of the limits found it. One delayed message came due for 100,000 queues, and a publisher in another vhost waited 4.9 s. On three nodes with 50,000 it waited 9.9 s, and nodes were marked as down. Dead letters and results go the same way.

## Cause

A forwarder sent to every target in one turn. Each later step then passed over all of them several times, at about 1 µs each, and every answer brought a step.

## Fix

A forwarder waits for 1,024 targets at a time, and gives them their turns in a circle. One that does not answer gives up its place after 1 s. With over 1,024 targets, steps are 2 µs apart for each, so that other work has half of the loop.

| | the bystander's longest wait | all queues have it after |
|---|---|---|
| the window alone | 1.2 and 1.3 s, since its two requests took about eight long turns | 24 and 29 s |
| with the rest between steps | 0.7 s, in the turn that routes the message | 20 s |

A list of only the cursors that have work would make the steps short too. It was not built, since a dozen passes read the cursors, each by a condition of its own.

## Test

`TestALetterForThousandsOfTargetsGoesToAFewAtATime`, which fails without the window.

## Cost

On a route of over 1,024 targets, those that are down delay the others by 1 s for each 1,024. The turn that routes a letter still grows with its targets: about 0.5 s for 100,000.
