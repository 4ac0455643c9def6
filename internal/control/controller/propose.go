package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
)

// An entry is small enough to apply in a few milliseconds.
const (
	entryRequestsMax = 1000
	entryBytesMax    = 128 << 10
	// settleGather lets moves that end at about the same time share an entry.
	settleGather = 40 * time.Millisecond
	busyRetry    = 20 * time.Millisecond
)

// proposer keeps one entry in flight. All that arrives meanwhile shares the next.
type proposer struct {
	backlog     []proposal
	settling    []meta.Settlement
	settleTimer *loop.Timer
	readers     []func()
	leasing     bool
	inFlight    *batch
	scheduled   bool
}

type proposal struct {
	request meta.Request
	done    func(meta.Outcome) // may be nil
}

type batch struct {
	nonce     uint64
	proposals []proposal
	readers   []func()
}

func encode(cmd meta.Command) []byte {
	b, err := meta.EncodeCommand(cmd)
	if err != nil {
		panic(fmt.Sprintf("controller: %T does not encode: %v", cmd, err))
	}
	return b
}

// propose submits a command of the controller's own.
func (r *leaderState) propose(cmd meta.Command, done func(meta.Outcome)) {
	r.submit(proposal{meta.Request{Command: encode(cmd)}, done})
}

func (r *leaderState) submit(p proposal) {
	r.backlog = append(r.backlog, p)
	r.scheduleEntry()
}

// barrier calls read once an entry proposed after now has been applied. That
// proves that we still led when asked, so the state is current.
func (r *leaderState) barrier(read func()) {
	r.readers = append(r.readers, read)
	r.scheduleEntry()
}

func (r *leaderState) scheduleEntry() {
	if !r.scheduled && r.inFlight == nil {
		r.scheduled = true
		r.soon(r.proposeEntry)
	}
}

// groupsPerEntry bounds the placements or settlements in an entry. This loop also
// serves queues, whose confirms wait while it applies one. But an entry costs a
// message to each node concerned, so a larger cluster needs larger ones.
func (r *leaderState) groupsPerEntry() int { return max(150, 2*len(r.nodes)) }

func (r *leaderState) settle(s meta.Settlement) {
	if r.settling = append(r.settling, s); !r.settleTimer.Pending() {
		r.settleTimer = r.after(settleGather, r.proposeSettlements)
	}
}

func (r *leaderState) proposeSettlements() {
	count := min(len(r.settling), r.groupsPerEntry())
	r.propose(meta.Settle{Groups: r.settling[:count]}, nil)
	if r.settling = r.settling[count:]; len(r.settling) > 0 {
		r.settleTimer = r.after(settleGather/4, r.proposeSettlements)
	}
}

func (r *leaderState) proposeEntry() {
	r.scheduled = false
	if len(r.backlog)+len(r.readers) == 0 {
		return
	}
	entry := meta.Entry{Nonce: r.loop.Rand().Uint64(), Time: r.loop.Wall().UTC(), Leasing: r.leasing}
	for size, i := 0, 0; i < min(len(r.backlog), entryRequestsMax) && size < entryBytesMax; i++ {
		entry.Requests = append(entry.Requests, r.backlog[i].request)
		size += len(r.backlog[i].request.Command)
	}
	count := len(entry.Requests)
	r.inFlight = &batch{entry.Nonce, slices.Clone(r.backlog[:count]), r.readers}
	clear(r.backlog[:count])
	r.backlog, r.readers = r.backlog[count:], nil
	r.offer(meta.Encode(entry))
}

// offer insists: if the group has stopped leading, the leadership is about to end.
func (r *leaderState) offer(entry []byte) {
	if r.group.Propose(entry) != nil {
		r.after(busyRetry, func() { r.offer(entry) })
	}
}

func (r *leaderState) committed(nonce uint64, outcomes []meta.Outcome) {
	b := r.inFlight
	if b == nil || b.nonce != nonce {
		return
	}
	r.inFlight = nil
	r.scheduleEntry()
	for i, p := range b.proposals {
		if p.done != nil {
			p.done(outcomes[i])
		}
	}
	for _, read := range b.readers {
		read()
	}
}
