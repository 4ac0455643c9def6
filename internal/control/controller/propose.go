package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// An entry is small enough to apply in a few milliseconds.
const (
	entryRequestsMax = 1000
	entryBytesMax    = 128 << 10
	// placementsPerLargeEntry take some tens of milliseconds, both to plan and to apply.
	placementsPerLargeEntry = 4096
	// settleGather lets moves that end at about the same time share an entry.
	settleGather = 40 * time.Millisecond
	busyRetry    = 20 * time.Millisecond
)

// proposer keeps one entry in flight. All that arrives meanwhile shares the next.
type proposer struct {
	*term
	backlog     []proposal
	settling    []meta.Settlement
	settleTimer *loop.Timer
	readers     []func()
	leasing     bool   // a lease has been asked for in this term
	leap        uint64 // see meta.Entry
	inFlight    *batch
	scheduled   bool
	noteLeases  func(*meta.Entry)
}

type proposal struct {
	request  meta.Request
	done     func(meta.Outcome) // may be nil
	removals int                // see meta.RemovalsPerEntry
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
func (pr *proposer) propose(cmd meta.Command, done func(meta.Outcome)) {
	pr.submit(proposal{meta.Request{Command: encode(cmd)}, done, pr.state.Removals(cmd)})
}

func (pr *proposer) submit(p proposal) {
	pr.backlog = append(pr.backlog, p)
	pr.scheduleEntry()
}

// barrier calls read once an entry proposed after now has been applied. That
// proves that we still led when asked, so the state is current.
func (pr *proposer) barrier(read func()) {
	pr.readers = append(pr.readers, read)
	pr.scheduleEntry()
}

func (pr *proposer) scheduleEntry() {
	if !pr.scheduled && pr.inFlight == nil && !pr.loading {
		pr.scheduled = true
		pr.soon(pr.proposeEntry)
	}
}

// groupsPerEntry bounds the placements or settlements in an entry. This loop also
// serves queues, whose confirms wait while it applies one. But an entry costs a
// message to each node concerned, so a larger cluster needs larger ones.
func (pr *proposer) groupsPerEntry() int { return max(150, 2*len(pr.state.Nodes.All())) }

// placementsPerEntry is groupsPerEntry for a plan that somebody waits for. Each entry costs it a round trip and a sync,
// so loops without clients take large ones, which hold them for about as long as those do. See journal/the-metadata-in-a-drain.md.
func (pr *proposer) placementsPerEntry() int {
	servesClients := func(id ident.Node) bool { n, _ := pr.state.Nodes.Get(id); return !n.IsBare() }
	if slices.ContainsFunc(pr.voters(), servesClients) {
		return pr.groupsPerEntry()
	}
	return max(placementsPerLargeEntry, pr.groupsPerEntry())
}

func (pr *proposer) settle(s meta.Settlement) {
	pr.settling = append(pr.settling, s)
	if !pr.settleTimer.Pending() {
		pr.settleTimer = pr.after(settleGather, pr.proposeSettlements)
	}
}

func (pr *proposer) proposeSettlements() {
	count := min(len(pr.settling), pr.groupsPerEntry())
	pr.propose(meta.Settle{Groups: pr.settling[:count]}, nil)
	pr.settling = pr.settling[count:]
	if len(pr.settling) > 0 {
		pr.settleTimer = pr.after(settleGather/4, pr.proposeSettlements)
	}
}

func (pr *proposer) proposeEntry() {
	pr.scheduled = false
	if len(pr.backlog)+len(pr.readers) == 0 {
		return
	}
	entry := meta.Entry{Nonce: pr.loop.Rand().Uint64(), Time: pr.loop.Wall().UTC(), Leasing: pr.leasing, CatalogBytesMax: pr.c.opts.CatalogBytesMax}
	for size, removals, i := 0, 0, 0; i < min(len(pr.backlog), entryRequestsMax) && size < entryBytesMax && removals < meta.RemovalsPerEntry; i++ {
		entry.Requests = append(entry.Requests, pr.backlog[i].request)
		size += len(pr.backlog[i].request.Command)
		removals += pr.backlog[i].removals
	}
	entry.Stage = member.Stage(pr.number)
	pr.noteLeases(&entry)
	count := len(entry.Requests)
	if count > 0 {
		pr.leap = cmp.Or(pr.leap, entry.Nonce)
		entry.Leap, entry.FullDisk, entry.GroupSizeMax = pr.leap, pr.fullDisk(), pr.groupSizeMax()
	}
	pr.inFlight = &batch{entry.Nonce, slices.Clone(pr.backlog[:count]), pr.readers}
	clear(pr.backlog[:count])
	pr.backlog, pr.readers = pr.backlog[count:], nil
	pr.offer(meta.Encode(entry))
}

// offer proposes an entry, and retries until Raft takes it. If the group has
// stopped leading, the term is about to end, and that stops the retries.
func (pr *proposer) offer(entry []byte) {
	if pr.group.Propose(entry) != nil {
		pr.after(busyRetry, func() { pr.offer(entry) })
	}
}

func (pr *proposer) committed(nonce uint64, outcomes []meta.Outcome) {
	b := pr.inFlight
	if b == nil || b.nonce != nonce {
		return
	}
	pr.inFlight = nil
	pr.scheduleEntry()
	for i, p := range b.proposals {
		if p.done != nil {
			p.done(outcomes[i])
		}
	}
	for _, read := range b.readers {
		read()
	}
}
