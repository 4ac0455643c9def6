package transfer

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

const (
	defaultChunkBlocks = 128
	pullBytesMax       = 1 << 20
	pullEntriesMax     = 4096

	// Entries go through the log, and the sync that confirms wait for. So a pull of
	// them holds only what the allowed rate brings in entriesTime.
	entriesTime     = 10 * time.Millisecond
	entriesBytesMin = 64 << 10
	entriesBytesMax = 256 << 10

	// windowMax is how many pulls may be unanswered, or unsynced.
	windowMax = 32
	// pullPatience is how long an unanswered pull holds its place in the window. A
	// later answer still counts, so that even a very slow link makes progress.
	pullPatience = 3 * time.Second
)

// client is something that pulls: an Arrival, or a repair.
type client interface {
	// next plans the next pull, or returns nil if there is none to make now.
	next() *pull
	// size says which client is to be favoured.
	size() int64
	pulling() *sources
	// store writes blocks, and calls done when they are durable or that has failed.
	store(address uint64, data []byte, done func())
}

// pull is one request, for either blocks or entries.
type pull struct {
	route   Route
	blocks  cold.Extent
	entries []uint64

	client  client
	ticket  ticket
	charged int // against the rate
	timer   *loop.Timer
}

// intake lets the node's clients pull in turn, within a window and a rate.
type intake struct {
	service *Service
	waiting []client
	pulls   []*pull // unanswered
	syncing int     // answers that are not yet durable
	// Each pull that is given up narrows the window, and each answer widens it again.
	narrowedBy int
	lastNumber uint64

	bytesPerSecond int64
	nextPull       time.Duration
	throttle       *loop.Timer
}

// SetRate bounds how fast this node pulls.
func (t *Service) SetRate(bytesPerSecond int64) { t.intake.bytesPerSecond = max(bytesPerSecond, 1) }

// enqueue gives a client a turn. The largest decides when a drain ends, so it gets
// every other one.
func (in *intake) enqueue(c client) {
	if slices.Contains(in.waiting, c) {
		return
	}
	place := len(in.waiting)
	if !slices.ContainsFunc(in.waiting, func(o client) bool { return o.size() >= c.size() }) {
		place = min(place, 1)
	}
	in.waiting = slices.Insert(in.waiting, place, c)
}

func (in *intake) pullMore() {
	l := in.service.loop
	for len(in.waiting) > 0 && len(in.pulls)+in.syncing < windowMax-in.narrowedBy {
		if wait := in.nextPull - l.Now(); wait > 0 {
			if !in.throttle.Pending() {
				in.throttle = l.After(wait, in.pullMore)
			}
			return
		}
		c := in.waiting[0]
		in.waiting = slices.Delete(in.waiting, 0, 1)
		if p := c.next(); p != nil {
			in.send(c, p)
			in.enqueue(c)
		}
	}
}

func (in *intake) send(c client, p *pull) {
	t := in.service
	in.lastNumber++
	p.client, p.ticket = c, ticket{in.lastNumber, c.pulling().era}
	p.timer = t.loop.After(pullPatience, func() { in.giveUp(p) })
	in.pulls = append(in.pulls, p)

	var b []byte
	if p.entries != nil {
		p.charged = int(min(max(float64(in.bytesPerSecond)*entriesTime.Seconds(), entriesBytesMin), entriesBytesMax))
		b = wire.Ascending(wire.Count(p.ticket.append(p.route.begin(kindPullEntries)), p.charged), p.entries)
	} else {
		p.charged = int(p.blocks.Len())
		b = wire.Uint(wire.Uint(p.ticket.append(p.route.begin(kindPullBlocks)), p.blocks.From), p.blocks.To)
		c.pulling().open = c.pulling().open.Union(cold.Set{p.blocks})
	}
	// A timer that fires late may be made up for, but idleness earns no credit.
	in.nextPull = max(in.nextPull, t.loop.Now()-entriesTime)
	in.charge(p.charged)
	t.send(p.route, false, b)
}

func (in *intake) charge(bytes int) {
	in.nextPull += time.Duration(bytes) * time.Second / time.Duration(in.bytesPerSecond)
}

func (in *intake) giveUp(p *pull) {
	in.narrowedBy = min(in.narrowedBy+1, windowMax-1)
	// The next try should go to another member, if there is one.
	if m := p.client.pulling().find(p.route); m != nil {
		m.lacksBlocks, m.lacksEntries = m.lacksBlocks.Union(cold.SetOf(p.blocks)), p.entries != nil
	}
	in.cancel(func(o *pull) bool { return o == p })
	in.enqueue(p.client)
	in.pullMore()
}

// cancel takes some pulls out of the window.
func (in *intake) cancel(which func(*pull) bool) {
	in.pulls = slices.DeleteFunc(in.pulls, func(p *pull) bool {
		if !which(p) {
			return false
		}
		p.timer.Stop()
		s := p.client.pulling()
		s.open = s.open.Minus(cold.SetOf(p.blocks))
		return true
	})
}

// remove forgets a client.
func (in *intake) remove(c client) {
	in.cancel(func(p *pull) bool { return p.client == c })
	in.waiting = slices.DeleteFunc(in.waiting, func(o client) bool { return o == c })
	c.pulling().watch(false)
	in.pullMore()
}

func (in *intake) owedBy(n ident.Node) (answers int) {
	for _, p := range in.pulls {
		if p.route.Node == n {
			answers++
		}
	}
	return answers
}

func (in *intake) pullsEntries(c client) bool {
	return slices.ContainsFunc(in.pulls, func(p *pull) bool { return p.client == c && p.entries != nil })
}

// answered ends the pull that an answer of some cost is for, and returns it. It
// returns nil if the answer is late.
func (in *intake) answered(route Route, k ticket, cost int) *pull {
	i := slices.IndexFunc(in.pulls, func(p *pull) bool { return p.ticket == k && p.route == route })
	if i < 0 {
		return nil
	}
	p := in.pulls[i]
	in.cancel(func(o *pull) bool { return o == p })
	in.charge(cost - p.charged)
	in.narrowedBy = max(in.narrowedBy-1, 0)
	in.enqueue(p.client)
	return p
}

func (in *intake) receiveBlocks(route Route, r *wire.Reader) {
	k, address := readTicket(r), r.Uint()
	data := r.Take(r.Len())
	got := cold.Extent{From: address, To: address + uint64(len(data))}
	if r.Err() != nil || !wholeBlocks(got) {
		return
	}
	defer in.pullMore()
	p := in.answered(route, k, len(data))
	var c client
	if p != nil {
		c = p.client
	} else if a := in.service.Arrival(route.Group); a != nil {
		c = a
	} else if mending := in.service.repairOf(route.Group); mending != nil {
		c = mending
	} else {
		return
	}
	s := c.pulling()
	m := s.find(route)
	if m == nil || k.era != s.era {
		return
	}
	if p != nil {
		m.lacksBlocks = m.lacksBlocks.Union(cold.SetOf(cold.Extent{From: p.blocks.From, To: got.From}))
	}
	if len(data) == 0 {
		return
	}
	in.service.stats.ReceivedBytes += uint64(len(data))
	in.syncing++
	s.open = s.open.Union(cold.Set{got})
	c.store(address, data, func() {
		s.open = s.open.Minus(cold.Set{got})
		in.synced()
	})
}

func (in *intake) receiveEntries(route Route, r *wire.Reader) {
	k, indexes := readTicket(r), r.Ascending(1, counterMax)
	data := readSized(r, len(indexes))
	if r.Err() != nil {
		return
	}
	defer in.pullMore()
	size := 0
	for _, d := range data {
		size += len(d)
	}
	in.answered(route, k, size)
	a := in.service.Arrival(route.Group)
	if a == nil || a.sources.find(route) == nil || k.era != a.sources.era {
		return
	}
	if len(indexes) == 0 {
		a.sources.find(route).lacksEntries = true
		return
	}
	in.syncing++
	a.stageEntries(indexes, data)
	in.service.options.Sync(in.synced)
	a.review()
}

func (in *intake) synced() {
	in.syncing--
	in.pullMore()
}
