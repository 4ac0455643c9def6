# While one target of a delayed exchange, or of a queue's dead letters, was down, its other targets got nothing either

Status: fixed

## How it showed

A queue that was bound to a delayed exchange had no majority, or no room. Once a message for it was due, the exchange's other messages waited until that queue was back or deleted.
A full target did the same after 1,023 more letters. None was lost.

## Cause

A queue passed on its letters in one round at a time, and a round ended only when each of its targets had given a verdict. Letters also left in order, from a window of 1,024.

## Fix

After 3 s such a target gets a *siding*: a line of the source queue, which pages to disk like any other, and has rounds of its own ([queue/siding.go](../internal/queue/siding.go), [deadletter/siding.go](../internal/queue/deadletter/siding.go)).
The entry that copies letters there also records them as taken, so a change of leader, a snapshot or a move finds each in one state or the other.

- **Once.** A parcel without a verdict moves whole, with its round and its numbers, so the target still drops the repeats.
- **In order.** The dead line sends nothing to a target that has a siding. It holds that target's next letters for as long as they are in nobody's way, so the siding can run empty under steady traffic.
- **Bindings.** A siding routes its letters again. If its target is no longer on the route, one copy of each letter goes to the queues that are bound in its place.
- **The end of a queue** waits for its sidings as it does for its dead line.

| option | why not |
|---|---|
| Carry the unanswered parcel along in the next rounds | Only 1,023 more letters would leave. |
| One line for all stalled targets | A target that was down for seconds would wait for one that is down for days. |
| A position for each target in the one dead line | Letters that have left would keep their room on disk for as long as any target is down. |
| A holding queue for each target | It needs the metadata and placement, just when nodes are failing. |

## Test

`sim`: `TestATargetThatIsDownHoldsUpNoOtherTargetOfADelayedExchange` and `TestASidingOutlastsMovesAndCrashesOfItsQueue`. `queue` and `queuehost`: the tests in `siding_test.go`.

The storms seldom keep a target down for long. So they were also played on a build that shunts after 10 ms, at every chance, with only the applications that use dead letters.

## Cost

The formats of queues' entries and snapshots, and of a letter's stamp, have changed. A shunted letter is written to disk once more, and once for each siding that has it.
A queue has at most 64 sidings, and a further target that is down holds up the rest as before.

Letters that leave a siding for a queue that is bound in its target's place can be passed by later ones, as letters without a route always could.
A siding knows only which queues shared any of its letters. So a letter that had several targets skips all of those when it goes elsewhere, and goes nowhere else if there were 256 or more.
