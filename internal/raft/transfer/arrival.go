package transfer

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
)

const (
	tickPeriod = 500 * time.Millisecond
	// renewPeriod is how old an offer gets before a newer one is asked for.
	renewPeriod = 5 * time.Second
	// shrinkBytesMax is how much a disk without room takes in to make a copy smaller.
	shrinkBytesMax = 16 << 20
)

// Arrival is a snapshot on its way here. It outlives its offers.
type Arrival struct {
	// Offered is the latest offer. After a restart it names only the group and the
	// local replica until the next one comes, and Stream is nil.
	*Offered
	Storage

	service  *Service
	manifest cold.Manifest
	sources  sources
	// held is how many of the first of Checkpoint.Live are known to be held.
	held int
	// shrinks says that the snapshot is smaller than the replica that it replaces.
	shrinks bool

	hasRoom   bool // room is reserved for all that is left
	announced bool // OnComplete has been called for this offer
	pausedTo  time.Duration
	heardAt   time.Duration // from the leader
	renewal   renewal
}

// renewal decides when to ask for a newer offer.
type renewal struct {
	offeredAt, period time.Duration
	leftAtOffer       uint64        // bytes of blocks
	receivedAt        time.Duration // when anything last came, or zero if nothing has since the offer
}

// offered starts a period. If the queue has grown faster than it was pulled, the
// period doubles, so that in the end one offer is followed through.
func (r *renewal) offered(now time.Duration, left uint64) {
	period := renewPeriod
	if r.receivedAt != 0 && left >= r.leftAtOffer {
		period = min(2*r.period, time.Hour)
	}
	*r = renewal{offeredAt: now, period: period, leftAtOffer: left}
}

// due spares a transfer that lacks only entries, which a newer offer would change, unless
// it has stalled. What it waits for may be damaged everywhere, and dead by now.
func (r *renewal) due(now time.Duration, left uint64) bool {
	stalled := now-max(r.offeredAt, r.receivedAt) >= renewPeriod
	return stalled || left > 0 && now-r.offeredAt >= r.period
}

// Arrival returns what is arriving for a group, or nil.
func (t *Service) Arrival(g ident.Group) *Arrival {
	for _, a := range t.arrivals {
		if a.Group == g {
			return a
		}
	}
	return nil
}

// Arrivals returns all that is arriving. The slice is the service's own.
func (t *Service) Arrivals() []*Arrival { return t.arrivals }

func (t *Service) newArrival(n cold.Name) *Arrival {
	a := &Arrival{service: t, Offered: &Offered{Route: Route{Group: n.Group, Local: n.Replica}}, heardAt: t.loop.Now()}
	a.sources = sources{service: t, local: n}
	t.arrivals = append(t.arrivals, a)
	t.tickSoon()
	return a
}

// recoverArrival holds on to what an earlier run had staged. Of two spaces of one
// group, the earlier was on its way out.
func (t *Service) recoverArrival(space *cold.Space) {
	if old := t.Arrival(space.Name().Group); old != nil {
		old.End()
	}
	t.newArrival(space.Name()).Space = space
}

// Accept starts to pull what an offer needs into s, keeping what has arrived for
// earlier offers. The offer's state has the manifest m and the members c. If the
// group has an Arrival already, o must be one that it Continues.
func (t *Service) Accept(o *Offered, s Storage, m cold.Manifest, c member.Config) {
	a := t.Arrival(o.Group)
	if a == nil {
		a = t.newArrival(s.Space.Name())
	}
	if a.Stream == nil {
		a.shrinks = o.bytes < s.Bytes()
	}
	a.Offered, a.Storage, a.manifest = o, s, m
	a.held, a.announced, a.heardAt = 0, false, t.loop.Now()
	a.sources.leader, a.sources.era = o.Remote, member.Era(o.Checkpoint.Term)
	a.sources.setMembers(c)
	s.Space.KeepStaged(m, a.sources.era)
	a.renewal.offered(t.loop.Now(), s.Space.Missing(m).Len())

	a.stageEntries(o.Checkpoint.Live[:len(o.inline)], o.inline)
	o.inline = nil
	if !a.Complete() {
		t.reserveRoom()
	}
	a.review()
}

// Continues reports whether what has arrived may be of use to an offer.
func (a *Arrival) Continues(o *Offered) bool {
	return a.Local == o.Local && (a.Stream == nil || a.sources.era == member.Era(o.Checkpoint.Term))
}

// Bytes is the whole size of the snapshot.
func (a *Arrival) Bytes() int64 { return a.bytes }

// Idle is how long it is since the leader was last heard to hold to its offer.
func (a *Arrival) Idle() time.Duration { return a.service.loop.Now() - a.heardAt }

// Complete reports whether the snapshot can be installed now. If it cannot, although
// OnComplete was called, the replica has meanwhile let go of something that the
// snapshot needs. That is pulled, and OnComplete is called again.
func (a *Arrival) Complete() bool {
	a.held = 0
	complete := a.lacksNothing()
	a.announced = a.announced && complete
	return complete
}

func (a *Arrival) lacksNothing() bool {
	live := a.Checkpoint.Live
	for a.held < len(live) && a.Stream.Holds(live[a.held]) {
		a.held++
	}
	return a.held == len(live) && len(a.Space.Missing(a.manifest)) == 0
}

// End forgets the arrival, and drops whatever of it was not installed.
func (a *Arrival) End() {
	t := a.service
	t.arrivals = slices.DeleteFunc(t.arrivals, func(o *Arrival) bool { return o == a })
	t.intake.remove(a)
	if a.Stream != nil {
		a.Stream.Unstage()
	}
	a.Space.Unstage()
}

func (a *Arrival) ended() bool { return a.service.Arrival(a.Group) != a }

// review follows anything that may have completed the snapshot, or let it go on.
func (a *Arrival) review() {
	t := a.service
	switch {
	case a.ended() || a.announced:
	case a.lacksNothing():
		a.announced = true
		t.options.OnComplete(a)
	default:
		t.intake.enqueue(a)
		t.intake.pullMore()
	}
}

// bytesLeft is exact for blocks. Entries are taken to be all of one size.
func (a *Arrival) bytesLeft() int64 {
	left := int64(a.Space.Missing(a.manifest).Len())
	if live := len(a.Checkpoint.Live); a.held < live {
		entryBytes := max(0, a.bytes-int64(a.manifest.Stored.Len()))
		left += entryBytes / int64(live) * int64(live-a.held)
	}
	return left
}

// reserveRoom decides which arrivals may pull: as many as would all fit on the disk.
// Those that were pulling come first, since they are of no use until they end.
func (t *Service) reserveRoom() {
	order := slices.Clone(t.arrivals)
	slices.SortStableFunc(order, func(a, b *Arrival) int { return trueFirst(a.hasRoom, b.hasRoom) })
	var reserved int64
	for _, a := range order {
		if a.Idle() >= offerPatience || a.Stream == nil {
			a.hasRoom = false
			continue
		}
		left := a.bytesLeft()
		a.hasRoom = t.options.HasRoom(reserved+left) || a.shrinks && left <= shrinkBytesMax && t.options.Affords(left)
		if a.hasRoom {
			reserved += left
		}
	}
}

func (a *Arrival) tick() {
	t := a.service
	if a.Stream == nil || !t.mesh.Alive(a.Node) {
		return
	}
	a.sources.forgetLacks()
	renew := !a.announced && a.renewal.due(t.loop.Now(), a.Space.Missing(a.manifest).Len())
	b := wire.Int(wire.Uint(a.begin(kindProgress), a.Checkpoint.Index), a.bytesLeft())
	t.send(a.Route, false, wire.Bool(b, renew))
	t.loop.Defer(a.review) // The replica may have got the rest through Raft.
}

func (t *Service) receiveStands(route Route, r *wire.Reader) {
	index := r.Uint()
	if a := t.Arrival(route.Group); r.Err() == nil && a != nil && a.Route == route && a.Checkpoint.Index == index {
		a.heardAt = t.loop.Now()
	}
}

func (a *Arrival) size() int64       { return a.bytes }
func (a *Arrival) pulling() *sources { return &a.sources }

// next leaves the entries for last, since each newer offer names other ones.
func (a *Arrival) next() *pull {
	t := a.service
	// Messages may have taken what was reserved, and a tick is long at full speed.
	outOfRoom := !a.hasRoom || !a.shrinks && !t.options.HasRoom(0)
	if outOfRoom || a.announced || t.loop.Now() < a.pausedTo {
		return nil
	}
	missing := a.Space.Missing(a.manifest)
	if len(missing.Minus(a.sources.open)) > 0 {
		return a.sources.nextBlocks(missing)
	}
	if t.intake.pullsEntries(a) {
		return nil
	}
	var indexes []uint64
	for _, index := range a.Checkpoint.Live[a.held:] {
		if len(indexes) == pullEntriesMax {
			break
		}
		if !a.Stream.Holds(index) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	return a.sources.nextEntries(indexes)
}

func (a *Arrival) store(address uint64, data []byte, done func()) {
	a.renewal.receivedAt = a.service.loop.Now()
	a.Space.Stage(address, data, func(err error) {
		if err != nil {
			a.pausedTo = a.service.loop.Now() + tickPeriod
		}
		done()
		a.review()
	})
}

func (a *Arrival) stageEntries(indexes []uint64, data [][]byte) {
	for i, index := range indexes {
		a.service.stats.ReceivedBytes += uint64(len(data[i]))
		_, needed := slices.BinarySearch(a.Checkpoint.Live, index)
		if needed && !a.Stream.Holds(index) {
			a.Stream.Stage(index, data[i])
			a.renewal.receivedAt = a.service.loop.Now()
		}
	}
}
