# One ledger of disk room

## The problem

Seven places decided who may use a disk, and seven open bugs came from the gaps between them. Nothing kept the room that a drain had been accepted for. A vhost's debt lived only in its leaders' memory.
Letters passed the alarm by a rule for each queue, so enough queues took everything. Cells added several logs that each took the whole disk for their own.

## The design

Package [room](../internal/base/room/doc.go) now has the counting and the rules for messages. The log reports to it, the mesh carries its offers, and a queue's leader asks it.

**Reservations.** A queue's leader tells each target of a drain what it has yet to send there. The target takes that off the window that it offers to everybody. When nothing is left it says `Reserved`, which holds publishers but is no alarm, so the planner does not empty the node.

| option | why not |
|---|---|
| Each leader checks that its queue still fits | Tried earlier. Four leaders counted the same room |
| The metadata shares out the room | By reasoning: its sizes are a second old, and holding must work without it |
| The target drops a reservation that no longer fits | By reasoning: a handover counts a queue twice for a moment (13.6 MB against 6.8 in one trace), which would drop a good one. So only the planner gives up a move |

I first thought that the time between accepting a drain and planning it was too short to matter. In the test, 6.3 MiB were published in those 15 ms, and the drain still failed.
So a drain onto tight disks is now answered only once it is planned, or after 2 s.

**Floors.** A loan counted growth since the alarm, which no disk records. A floor counts what is stored: a queue competes with the queues of its vhost that are about its size or smaller.
A queue that is too large for the floor may take what its consumers free. That is forgotten in a restart, which only makes it stricter.

| option | why not |
|---|---|
| Store each loan's start in the log | It needs a new format, and leaves letters unbounded |
| Count all that a vhost holds | Tried earlier. An ordinary backlog then stops its other queues |
| Count the queues under a fixed size | By reasoning: twelve backlogs of 768 KiB would stall their own chains of delays |

With a sixteenth of the free space for every queue, the other vhost in the test of letters passed only 4 messages a second, because an ack is logged up to a second late. Having the leader log acks at once changed nothing, so the wait is at the gateway.
Queues with consumers now have a floor of their own, of a quarter. That figure, and the half for letters, were chosen against that test.

**Results.** A publish from a channel that acknowledges deliveries is marked, and may use the floor even in a cluster with one vhost. Giving every publisher the floor would need no mark, but would change when a lone vhost is blocked.
In a vhost at its limit, each node lets in a quarter of the limit of such results, and again whenever the vhost has shrunk since.

**The catalog.** Applying the old bound to a single full voter passed two seeds of three. In the third, 244 refused declares of 8 KiB filled the disk, since a refused command is logged too. The leader now refuses those first.
The price is that in a cluster of three, one full disk can refuse new queues once the catalog is an eighth of what that disk has free.

## What is left

- The change adds more lines than it deletes. It removed the loans and their timer, but reservations and results are new mechanisms. The log's own reserve, Raft's refusals, the planner and `max-stored-bytes` keep their own code.
- A copy that waits while [room is made](making-room.md) for it has no target yet, and so no reservation. [Earmarks](earmarks.md) have since closed that gap.
- A target forgets a reservation 5 s after its queue's leader has fallen silent.
- Refused bindings and policies [were still logged](bugs/refused-bindings-fill-a-full-disk.md).
- [A retry loop in a full vhost](bugs/retries-stall-a-full-vhost.md) still stalls. Its test needs nine times the limit and allows three. Only charging every message about 1 KiB ends that in general, which would shrink what existing limits hold.
