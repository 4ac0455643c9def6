package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

const (
	// reportBytesPerTurn take a few milliseconds.
	reportBytesPerTurn = 64 << 10
	// A seat takes as long as seatBytes beyond its own, of which it may have only three.
	seatBytes = 16
	// Once reports have waited for staleAfter, a turn takes catchUpFactor times as many. Every move waits for them to end.
	staleAfter    = 250 * time.Millisecond
	catchUpFactor = 4
	// While clients wait for other work, a turn takes one part in yieldFactor. No client needs a report.
	yieldFactor = 4
	// inboxBytesMax is for nodes before version.Sixth, which do not wait for receipts. Beyond it, batches are taken as they come.
	inboxBytesMax = 192 << 20
)

// inbox spreads a flood of reports over many turns. All nodes report to a new leader at once, far faster than it can take that in.
// Commands and heartbeats share their links, and would otherwise wait for seconds behind the reports.
type inbox struct {
	*term
	take        func(from *node, batch *protocol.Reports, arrivedAt time.Duration) (seats int)
	clientsWait func() bool

	waiting                  []reportBatch
	waitingBytes, takenBytes int // the latter in this turn
}

type reportBatch struct {
	from      *node
	arrivedAt time.Duration
	*protocol.Reports
}

func (in *inbox) isEmpty() bool { return len(in.waiting) == 0 }

// add has a batch taken, in this turn or a later one. A node's batches keep their order.
func (in *inbox) add(from *node, batch *protocol.Reports) {
	wasEmpty, at := in.isEmpty(), len(in.waiting)
	// A node that has just started is sent its records once its first batch is taken, and its copies cannot rejoin without them.
	if batch.First && !slices.ContainsFunc(in.waiting, func(b reportBatch) bool { return b.from == from }) {
		at = 0
	}
	in.waiting, in.waitingBytes = slices.Insert(in.waiting, at, reportBatch{from, in.loop.Now(), batch}), in.waitingBytes+batch.Bytes()
	if wasEmpty {
		in.takePart()
	}
	for in.waitingBytes > inboxBytesMax && len(in.waiting) > 1 {
		in.takeFirst()
	}
}

func (in *inbox) takePart() {
	bytesMax := reportBytesPerTurn
	if !in.isEmpty() && in.loop.Now()-in.waiting[len(in.waiting)/2].arrivedAt >= staleAfter {
		bytesMax *= catchUpFactor
	}
	for yields := in.clientsWait(); !in.isEmpty() && in.takenBytes < bytesMax; {
		if yields && !in.waiting[0].First && in.takenBytes >= reportBytesPerTurn/yieldFactor {
			break
		}
		in.takeFirst()
	}
	if !in.isEmpty() {
		in.after(partPause, in.takePart)
	}
}

func (in *inbox) takeFirst() {
	batch := in.waiting[0]
	if in.takenBytes == 0 {
		in.loop.Finally(func() { in.takenBytes = 0 })
	}
	in.waiting[0], in.waiting = reportBatch{}, in.waiting[1:]
	in.waitingBytes, in.takenBytes = in.waitingBytes-batch.Bytes(), in.takenBytes+batch.Bytes()
	seats := in.take(batch.from, batch.Reports, batch.arrivedAt)
	in.takenBytes += seats * seatBytes
}
