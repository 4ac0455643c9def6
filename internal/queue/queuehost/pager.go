package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
)

// The state machine knows how to spill and to load (queue/line.go). When to is up to
// the leader alone, so these rules can change without a new version of the state.
//
// The sizes are multiples of Options.SpillBytes, so that tests can scale them all down.
const (
	// A tail this large is spilled without waiting for SpillAfter. With a backlog on
	// disk already it is sure to wait. Without one, consumers may be only a moment behind.
	hurryWithBacklog = 32
	hurryWithout     = 256
	// Messages that are due wait so many times as long before their first spill. They lie scattered,
	// so a spill of them is costly, and would slow a leader just when it has to catch up.
	duePatience = 8
	// messageBytesMin is what a message counts for at least, since it takes memory too.
	messageBytesMin = 512
	// spillMessages are spilled however small they are. They take 6 KiB of memory on every copy, so
	// what a queue keeps of a backlog is about what the copy costs anyway. The rule does not ask
	// how much memory is free, because the leader does not know that of its followers.
	spillMessages = 128
	// A tail that has not grown for restPatience times SpillAfter is spilled at one part in restingShare of the usual size. A move
	// then takes it from file to file, off the loops, and the log need not copy it forward or read it at a start. See journal/small-backlogs.md.
	restingShare, restPatience = 4, 2
	// One Spill takes only about this share of the queue. A page is in the log and in a file at
	// once for a moment, which must fit on a disk that is nearly full. And a page is loaded
	// whole, which must not bring most of a shallow backlog back into memory.
	spillShare = 16
	// A page is padded to a whole block. So that a backlog does not grow on disk while a trickle replaces it,
	// its next page waits for one part in paddedShare of it, or for paddedBytes, or for paddedMessages.
	paddedShare    = 32
	paddedBytes    = 8 * cold.BlockBytes
	paddedMessages = 1024
	// spillMessagesMax bounds the work of applying one Spill.
	spillMessagesMax = 8192

	// The head is kept as long as what left it in the last one or two ratePeriods,
	// within SpillBytes divided by these. So a node's heads take memory in proportion
	// to its traffic, not to its number of queues.
	headMinDivisor = 4096
	headMaxDivisor = 4
	ratePeriod     = 250 * time.Millisecond
	// A head stays when its consumers leave, so it is kept shorter while memory is short.
	sparingHeadDivisor = 128

	// Expiry reads only the pages' heads, so it can far outrun the rewriting of the dead
	// bodies. Past pendingMax of those, a page is loaded only once in a laggingPause.
	// That never stops loading, since a full disk must not hold up consumers.
	pendingMax   = 256
	laggingPause = 100 * time.Millisecond
)

// pager is a leader's part in moving one line's messages to cold files and back.
type pager struct {
	// spilledBelow is the position below which Spills have been proposed.
	spilledBelow uint64
	// At markedAt, the messages below the position mark were in the line.
	mark     uint64
	markedAt time.Duration

	// loads have been proposed and not yet applied, in order.
	loads   []queue.Page
	reading bool
	readAt  time.Duration
	// loadedAt is when a Load was last proposed.
	loadedAt time.Duration
	// headFrom is where the head started, when the last two ratePeriods began.
	headFrom [2]uint64
	periodAt time.Duration
}

// paging is a leader's care for the memory that its queue's messages take. A queue that stays short never needs one.
type paging struct {
	leader  *leader
	first   [queue.DeadLine + 1]pager
	further map[queue.LineID]*pager
	results *pager

	stow, cull, confine chore
	// stowableSince is when many returned messages began to be in memory, or zero.
	stowableSince time.Duration
	readsToCull   bool
	run           liveRun
}

// pagingIfNeeded returns nil as long as there has been nothing to page.
func (l *leader) pagingIfNeeded() *paging {
	if l.paging == nil && l.mayNeedPaging() {
		l.paging = &paging{leader: l}
	}
	return l.paging
}

func (l *leader) mayNeedPaging() bool {
	q, spillBytes := l.state(), l.host.options.SpillBytes
	for _, line := range q.Store().LinesToPage(spillMessages, spillBytes) {
		tail := int64(line.End - line.TailFrom)
		if line.Middle.Len() > 0 || tail >= spillMessages || max(line.TailBytes, tail) >= spillBytes/restingShare {
			return true
		}
	}
	_, mayBeConfined := q.Allowance()
	_, mustCull := q.PageToCull()
	return mayBeConfined || mustCull || q.IsStowable(int(spillBytes/hurriedStowDivisor))
}

func (pg *paging) of(id queue.LineID) *pager {
	if id <= queue.DeadLine {
		return &pg.first[id]
	}
	if id == queue.ResultLine {
		if pg.results == nil {
			pg.results = new(pager)
		}
		return pg.results
	}
	if pg.further == nil {
		pg.further = map[queue.LineID]*pager{}
	}
	if pg.further[id] == nil {
		pg.further[id] = new(pager)
	}
	return pg.further[id]
}

func (pg *paging) page() {
	l := pg.leader
	pg.confineIfDue()
	for id, line := range l.state().Store().LinesToPage(spillMessages, l.host.options.SpillBytes) {
		pg.spillIfDue(id, &line)
		pg.loadIfDue(id, &line)
	}
	pg.stowIfDue()
	pg.cullIfDue()
}

// cullIfDue reads the page for which a length limit waits.
func (pg *paging) cullIfDue() {
	l := pg.leader
	if pg.readsToCull || pg.isUnderWay(pg.cull) {
		return
	}
	address, isDue := l.state().PageToCull()
	if pg.readsToCull = isDue; !isDue {
		return
	}
	l.readPageHead(cold.Extent{From: address, To: address + cold.BlockBytes}, func(_ queue.Page, head []byte) {
		if pg.readsToCull = false; head != nil {
			pg.addChore(queue.Op{Kind: queue.Cull, Commands: head}, &pg.cull)
		}
	})
}

// hasFullMember reports whether a copy is on a disk with an alarm. So small a spill frees no segment there, and takes the last of its room.
func (pg *paging) hasFullMember() bool {
	l := pg.leader
	return slices.ContainsFunc(l.group.Config().Members, func(m member.Member) bool { return l.host.mesh.Windows.Full(m.Node) })
}

func (pg *paging) spillIfDue(id queue.LineID, line *queue.LineStats) {
	l := pg.leader
	p, o := pg.of(id), &l.host.options
	from := max(line.TailFrom, p.spilledBelow)
	if from >= line.End {
		return
	}
	count, messageBytes := int64(line.End-from), max(line.TailBytes/int64(line.End-line.TailFrom), 1)
	bytes := count * messageBytes
	isFew := bytes < o.SpillBytes && count < spillMessages
	wastesRoom := bytes < min(int64(line.Middle.Len())/paddedShare, paddedBytes) && count < paddedMessages
	maySpillAtRest := isFew && bytes >= o.SpillBytes/restingShare && o.Version() >= version.Sixth && !pg.hasFullMember()
	if isFew && !maySpillAtRest || wastesRoom {
		return
	}
	if p.mark <= from || isFew && p.mark < line.End { // All that was there at the last look has gone in time, or the tail is not at rest.
		p.mark, p.markedAt = line.End, l.now()
	}
	hurryAt, after := hurryWithout*o.SpillBytes, o.SpillAfter
	switch s, _, _ := l.state().Settings(); {
	case isFew:
		after *= restPatience
	case line.Middle.Len() > 0:
		hurryAt = hurryWithBacklog * o.SpillBytes
	case id == queue.DeadLine && s.Order.Delays:
		hurryAt, after = duePatience*hurryAt, duePatience*after
	}
	if due := p.markedAt + after; l.now() < due && max(bytes, count*messageBytesMin) < hurryAt {
		l.wakeBy(due)
		return
	}
	spillBytes := max(o.SpillBytes, l.state().Stats().Bytes/spillShare)
	step := uint64(min(max(spillBytes/messageBytes, 1), spillMessagesMax))
	step = min(step, max(spillMessages, (line.End-line.HeadFrom)/spillShare))
	for from < line.End {
		from = min(from+step, line.End)
		if line.End-from < step/2 {
			from = line.End // A page starts a block, so a short one wastes room.
		}
		l.log.add(queue.Op{Kind: queue.Spill, Line: id, First: from}, true)
	}
	p.spilledBelow = line.End
}

func (pg *paging) loadIfDue(id queue.LineID, line *queue.LineStats) {
	l := pg.leader
	p := pg.of(id)
	if line.Middle.Len() == 0 {
		p.loads, p.periodAt = nil, 0
		return
	}
	p.loads = slices.DeleteFunc(p.loads, func(page queue.Page) bool { return page.To <= line.Middle.From })
	next, atHand := line.Middle.From, line.MiddleFrom-line.HeadFrom
	for _, page := range p.loads {
		next, atHand = page.To, atHand+uint64(page.Messages)
	}
	wanted := pg.headWanted(id, line)
	if p.reading || next == line.Middle.To || atHand >= wanted {
		return
	}
	if due := p.readAt + laggingPause; !id.IsOutflow() && l.now() < due && pg.rewritingLags() {
		l.wakeBy(due)
		return
	}
	p.reading, p.readAt = true, l.now()
	l.readPageHead(cold.Extent{From: next, To: next + cold.BlockBytes}, func(page queue.Page, head []byte) {
		if p.reading = false; head == nil {
			return
		}
		p.loads = append(p.loads, page)
		l.log.add(queue.Op{Kind: queue.Load, Line: id, Commands: head}, true)
		if p.loadedAt = l.now(); !id.IsOutflow() {
			pg.noteLoad()
		}
	})
}

// rewritingLags reports whether many messages that have died, or have gone on to wait in another line, are still to be written there.
func (pg *paging) rewritingLags() bool {
	l := pg.leader
	rewritten := l.state().Store().Line(queue.DeadLine).Middle
	if s, _, _ := l.state().Settings(); s.Order.Delays {
		rewritten = cold.Extent{To: cold.AddressMax}
	}
	return max(l.group.PendingBytes(rewritten), l.group.PendingBytes(queue.WorkAddresses())) > pendingMax*l.host.options.SpillBytes
}

// headWanted is how many messages should be at hand.
func (pg *paging) headWanted(id queue.LineID, line *queue.LineStats) uint64 {
	l := pg.leader
	p, spillBytes := pg.of(id), uint64(l.host.options.SpillBytes)
	switch age := l.now() - p.periodAt; {
	case p.periodAt == 0:
		p.headFrom, p.periodAt = [2]uint64{line.HeadFrom, line.HeadFrom}, l.now()
	case age >= ratePeriod:
		p.headFrom, p.periodAt = [2]uint64{p.headFrom[1], line.HeadFrom}, l.now()
	}
	least := max(spillBytes/headMinDivisor, 1)
	if id.IsOutflow() {
		least = uint64(l.state().DeadAtHand())
	}
	most := spillBytes / headMaxDivisor
	if l.host.isShortOfMemory() {
		most = spillBytes / sparingHeadDivisor
	}
	return max(least, min(line.HeadFrom-p.headFrom[0], most))
}

// readPageHead reads the head of the page that starts e, or gives nil, and is followed by a step.
// It reads again if the head turns out longer than e.
func (l *leader) readPageHead(e cold.Extent, done func(_ queue.Page, head []byte)) {
	finish := func(page queue.Page, head []byte) {
		done(page, head)
		l.stepSoon()
	}
	l.group.ReadCold(e, func(data []byte, err error) {
		page, ok := queue.PeekPage(data)
		switch {
		case l.deposed():
		case !ok || page.From != e.From || uint64(len(data)) < e.Len():
			// The page was purged meanwhile, or is damaged and about to be repaired.
			l.host.options.Log.Debug("reading a page failed", "group", l.id, "address", e.From, "error", err)
			l.host.loop.After(fetchPause, func() { finish(page, nil) })
		case len(data) < page.HeadBytes:
			l.readPageHead(cold.Extent{From: e.From, To: e.From + uint64(page.HeadBytes)}, done)
		default:
			finish(page, data[:page.HeadBytes])
		}
	})
}
