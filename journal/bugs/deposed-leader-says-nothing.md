# A failure in mid-move stalled a queue for a second longer than its election

Status: fixed

## How it showed

In simulated drains, the slowest confirm after a kill took 1.2 s, where most took 0.25. After a pause it was up to 1.9 s, where most took 1.

## Cause

Four timers each added 0.4 to 0.8 s.

- A leaver that was elected could commit the change which took its own vote. Raft then stepped down, and nobody told the followers.
- When they found out, they waited for the election in which they had just voted.
- A handover went on to its limit although its heir had restarted.
- A follower's seat forgot the gateways to which it had named a leader that was dead. They heard of the next only when they asked again.

## Fix

Such a leader says that it no longer leads, and that ends its followers' wait. A restart of the heir ends the handover. A seat remembers the gateways that doubt its leader, as an ordinary copy does.

## Test

`multiraft`: `TestALeaderThatLosesItsVoteByAnInheritedChangeSaysSo` and `TestAHandoverEndsWhenItsHeirRestarts`. `core`: `TestAGatewayThatDoubtsAShelfsLeaderIsToldOfTheNext`. Each fails without the fix.
