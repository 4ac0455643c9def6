package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

const (
	// entryBytes is exceeded only by an entry of one request, and its stamp.
	entryBytes = 512 << 10
	// An entry of aloneBytes waits for all before it. Raft might refuse it until then, and each attempt is a copy.
	aloneBytes = 8 << 20
	// entriesInFlight is when entries that are not full start to wait, so
	// that the busier a queue is, the more each entry carries.
	entriesInFlight = 3
	// A loop is busy once its lag reaches busyLag. Such entries then wait behind even
	// one, for up to growthLags: about what a commit takes when only the loops delay it.
	busyLag    = 2 * time.Millisecond
	growthLags = 4
	// waitingBytesMax is when requests are dropped. Their gateways keep them,
	// and stop their publishers.
	waitingBytesMax = 64 << 20
	// ackDelay is how long acks wait for an entry to ride on.
	ackDelay = 500 * time.Millisecond
)

// A proposer turns a leader's ops into entries.
type proposer struct {
	leader *leader
	// ops wait for an entry. Unless urgent, they can wait until lazyUntil.
	ops            []queue.Op
	lazyUntil      time.Duration
	waitingBytes   int // of ops, and of those behind the barrier
	inFlight       int
	inFlightBytes  int
	appliedEntries uint64 // in this spell
	lastProposal   time.Duration
	urgent         bool
}

// noteApplied counts an entry, which may be from an earlier spell.
func (pr *proposer) noteApplied(bytes int) {
	pr.appliedEntries++
	pr.inFlight, pr.inFlightBytes = max(pr.inFlight-1, 0), max(pr.inFlightBytes-bytes, 0)
	if pr.inFlight == 0 {
		pr.inFlightBytes = 0
	}
}

// tick ends the wait of lazy ops, or sets the timer for that.
func (pr *proposer) tick(now time.Duration) {
	switch {
	case len(pr.ops) == 0:
	case now >= pr.lazyUntil:
		pr.urgent = true
	default:
		pr.leader.wakeBy(pr.lazyUntil)
	}
}

// spareOps lends short lists, so that a leader needs none of its own while no op waits.
type spareOps [][]queue.Op

const spareOpsMax, spareOpsLength = 256, 8

func (s *spareOps) get(ops []queue.Op) []queue.Op {
	if last := len(*s) - 1; ops == nil && last >= 0 {
		ops, (*s)[last], *s = (*s)[last], nil, (*s)[:last]
	}
	return ops
}

// put returns what is to be kept of a list. A busy queue keeps its long one.
func (s *spareOps) put(ops []queue.Op) []queue.Op {
	if len(ops) > 0 || ops == nil || cap(ops) > spareOpsLength {
		return ops
	}
	if len(*s) < spareOpsMax {
		*s = append(*s, ops)
	}
	return nil
}

// add puts an op in the next entry.
func (pr *proposer) add(op queue.Op, urgent bool) {
	l := pr.leader
	if len(pr.ops) == 0 && !urgent {
		pr.lazyUntil = l.now() + ackDelay
		l.wakeBy(pr.lazyUntil)
	}
	pr.ops = append(l.host.spareOps.get(pr.ops), op)
	pr.waitingBytes += op.Size()
	pr.urgent = pr.urgent || urgent
	l.stepSoon()
}

// addFirst puts an op ahead of all that wait.
func (pr *proposer) addFirst(op queue.Op) {
	pr.ops = slices.Insert(pr.ops, 0, op)
	pr.waitingBytes += op.Size()
}

func (pr *proposer) propose() {
	l := pr.leader
	if !l.configurer.configure() {
		return
	}
	// Ready messages may be waiting for the credit that acks bring.
	pr.urgent = pr.urgent || len(pr.ops) > 0 && l.state().Stats().Ready > 0
	for pr.urgent && !l.deposed() {
		l.reopenIfOverdue()
		l.stamp()
		unheld, makesEntry := l.unheldOps()
		if !makesEntry {
			return
		}
		n, size := 0, 0
		// A stamp never goes alone ahead of a large request, which Raft may take only when nothing is uncommitted.
		for ; n < unheld && (n == 0 || pr.ops[n-1].Kind == queue.SetClock || size+pr.ops[n].Size() <= entryBytes); n++ {
			size += pr.ops[n].Size()
		}
		if n == unheld && size < entryBytes && pr.mayGrow() {
			return
		}
		if size >= aloneBytes && pr.inFlight > 0 {
			return
		}
		var proposed bool
		if size > keyedEntryBytes && l.state().OrdersByKey() {
			proposed = pr.proposeInPieces(n)
		} else {
			proposed = pr.proposeFirst(n, size)
		}
		if !proposed {
			l.wakeBy(l.now() + retryAfter) // An Apply or LeaderChanged should come first.
			return
		}
		pr.urgent = len(pr.ops) > 0
	}
}

// proposeFirst makes an entry of the first ops, which have some size, and reports whether Raft took it.
func (pr *proposer) proposeFirst(n, size int) bool {
	l := pr.leader
	if l.host.options.Version() >= version.Sixth {
		settings, revision, _ := l.configurer.latest()
		l.host.digests = queue.AddDigests(l.host.digests[:0], pr.ops[:n], &settings, revision, l.host.thrift())
	}
	entry := queue.EncodeEntry(l.clock.nowMillis(), pr.ops[:n])
	queue.PutUnder(l.host.options.Version(), entry)
	pr.inFlight, pr.inFlightBytes = pr.inFlight+1, pr.inFlightBytes+len(entry)
	if l.group.Propose(entry) != nil {
		pr.inFlight, pr.inFlightBytes = pr.inFlight-1, pr.inFlightBytes-len(entry)
		return false
	}
	l.authorship.noteProposal(l.term)
	pr.ops, pr.lastProposal = l.host.spareOps.put(slices.Delete(pr.ops, 0, n)), l.now()
	pr.waitingBytes -= size
	return true
}

// mayGrow reports whether an entry that is not full should wait for more.
//
// An entry costs every copy's loop far more than a message in it does. So on a busy loop it
// waits for the one before. But that wait is bounded by the loop's own lag, which says nothing
// of distance, so a slow network or disk still has several entries on their way.
func (pr *proposer) mayGrow() bool {
	l := pr.leader
	lag := l.host.loop.Lag()
	switch until := pr.lastProposal + growthLags*lag; {
	case pr.inFlight >= entriesInFlight:
		return true
	case pr.inFlight == 0 || lag < busyLag || l.now() >= until:
		return false
	case l.state().Stats().Ready > 0 && l.state().Stats().Consumers > 0:
		return false // They are waiting for the credit that acks bring.
	default:
		l.wakeBy(until)
		return true
	}
}
