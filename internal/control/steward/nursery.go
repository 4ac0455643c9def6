package steward

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
)

const (
	// A first member gathers new queues for gatherFor, and then makes a shelf of them.
	gatherFor = 200 * time.Millisecond
	// The other members wait offerWait for that shelf, or until they take its sender for dead. They then make ordinary copies.
	offerWait = 10 * time.Second
	// litterMax keeps the offer of a shelf short enough to travel ahead of its seats' first entries.
	litterMax = 256
	// One turn does the work of so many births on a shelf. One that is alone counts as aloneCost.
	birthBurst = 512
	aloneCost  = 16
	birthPace  = time.Millisecond
)

// Nursery has the new queues of placement groups of which this node is to have a copy, and has none yet. Until then each is only its
// record in the feed. One that a client or another member asks for is made at once, and the others are born as seats.
type Nursery struct {
	steward *Steward
	// waiting has the litter of each such queue.
	waiting map[ident.Group]*litter
	open    map[litterKey]*litter // those that take more queues
	litters []*litter
	timer   *loop.Timer
}

// A litter is some new queues that could share a shelf.
type litter struct {
	litterKey
	pilot  *meta.Queue // the first record
	queues []ident.Group
	since  time.Duration
}

type litterKey struct {
	tag     seat.Tag
	members [meta.VotersMax]ident.Node
	runs    [meta.VotersMax]ident.Boot
}

func litterKeyOf(q *meta.Queue) litterKey {
	k := litterKey{tag: tagOf(q)}
	copy(k.members[:], q.InitialMembers)
	copy(k.runs[:], q.InitialRuns)
	return k
}

// sleepsFromBirth reports whether a queue has nothing to do before its first command, which is then preceded by its settings.
func sleepsFromBirth(q *meta.Queue) bool {
	return needsNoMachine(q) && q.SettingsSince == queue.Since{} && q.Settings.Expires == 0 && !q.Settings.Still.IsSet() && !q.Delays()
}

// keeps takes the record of a queue, and reports whether its copy is to be made later.
func (n *Nursery) keeps(q *meta.Queue) bool {
	s := n.steward
	if l := n.waiting[q.Group]; l != nil {
		if sleepsFromBirth(q) && litterKeyOf(q) == l.litterKey {
			return true
		}
		delete(n.waiting, q.Group)
		return false
	}
	i := slices.Index(q.InitialMembers, s.mesh.Self())
	isNew := i >= 0 && q.Generation == 1 && len(q.InitialRuns) == len(q.InitialMembers) && len(q.InitialMembers) <= meta.VotersMax
	if !isNew || !s.shelver.isOn() || !sleepsFromBirth(q) || s.groups[q.Group] != nil || !s.host.Births().IsUnborn(q.Group) {
		return false
	}
	n.add(q)
	return true
}

func (n *Nursery) add(q *meta.Queue) {
	key := litterKeyOf(q)
	if n.waiting == nil {
		n.waiting, n.open = map[ident.Group]*litter{}, map[litterKey]*litter{}
	}
	l := n.open[key]
	if l == nil {
		l = &litter{litterKey: key, pilot: q, since: n.steward.loop.Now()}
		n.open[key], n.litters = l, append(n.litters, l)
	}
	if n.waiting[q.Group], l.queues = l, append(l.queues, q.Group); len(l.queues) == litterMax {
		delete(n.open, key)
	}
	if !n.timer.Pending() {
		n.timer = n.steward.loop.After(gatherFor/2, n.review)
	}
}

// isDue reports whether a litter has waited for long enough, or for a shelf that will not come.
func (n *Nursery) isDue(l *litter) bool {
	mesh, first, waited := n.steward.mesh, l.members[0], n.steward.loop.Now()-l.since
	if first == mesh.Self() {
		return waited >= gatherFor
	}
	return waited >= offerWait || !mesh.Alive(first) || mesh.BootOf(first) > l.runs[0] || mesh.Boot() != l.runs[slices.Index(l.members[:], mesh.Self())]
}

func (n *Nursery) review() {
	work := 0
	n.litters = slices.DeleteFunc(n.litters, func(l *litter) bool {
		if n.steward.loop.Now()-l.since >= gatherFor && n.open[l.litterKey] == l {
			delete(n.open, l.litterKey)
		}
		for len(l.queues) > 0 && n.waiting[l.queues[0]] != l {
			l.queues = l.queues[1:]
		}
		if len(l.queues) > 0 && work < birthBurst && n.isDue(l) {
			work += n.deliver(l, birthBurst-work)
		}
		return len(l.queues) == 0 && n.open[l.litterKey] != l
	})
	switch l := n.steward.loop; {
	case len(n.litters) == 0:
		n.waiting, n.open, n.litters = nil, nil, nil // A map keeps the room of its largest size.
	case work >= birthBurst:
		n.timer = l.After(loop.Yielding(l, birthPace), n.review)
	default:
		n.timer = l.After(gatherFor/2, n.review)
	}
}

// deliver makes the copies of a litter, or as many as some work allows if each must be made by itself. It returns the work.
func (n *Nursery) deliver(l *litter, workMax int) (work int) {
	s, initial := n.steward, l.pilot.InitialConfig()
	if !s.host.Births().MayLead(initial) {
		for ; len(l.queues) > 0 && work < workMax; l.queues = l.queues[1:] {
			n.Summon(l.queues[0])
			work += aloneCost
		}
		return work
	}
	slices.Sort(l.queues)
	newborns, note := make([]multiraft.Newborn, 0, len(l.queues)), s.queues.NewbornNote()
	var labels labeller
	for _, id := range l.queues {
		if n.waiting[id] != l {
			continue
		}
		delete(n.waiting, id)
		if q := s.feed.Record(id); q != nil && s.host.Births().IsUnborn(id) {
			newborns = append(newborns, multiraft.Newborn{ID: id, Label: labels.of(q), Figures: appendFigures(nil, q, 0, new(queue.Stats)), Note: note})
		}
	}
	if l.queues = nil; len(newborns) > 0 {
		s.host.Births().Together(l.tag, initial, newborns)
	}
	return aloneCost + len(newborns)
}

// Summon makes this node's copy of a queue now, if it is waiting. It does nothing for any other group.
func (n *Nursery) Summon(id ident.Group) {
	if n.waiting[id] == nil {
		return
	}
	delete(n.waiting, id)
	s, q := n.steward, n.steward.feed.Record(id)
	if q == nil {
		return
	}
	w := s.group(id)
	if q.InitialMembers[0] != s.mesh.Self() {
		w.reported = summary{sent: true} // As in bootstrap.
	}
	_ = s.host.Births().Alone(id, labelOf(q), q.InitialConfig()) // Placed tries again, and says why it fails.
	s.Placed(q)
}

// labeller is labelOf for many queues, most of which were declared as the one before.
type labeller struct {
	last  *meta.Queue
	label multiraft.Label
}

func (l *labeller) of(q *meta.Queue) multiraft.Label {
	if p := l.last; p == nil || p.VHost != q.VHost || p.VHostID != q.VHostID || p.Settings != q.Settings || p.HidesAttempts != q.HidesAttempts || !meta.IsSameTable(p.Args, q.Args) {
		l.last, l.label = q, labelOf(q)
	}
	l.label.Name = q.Name
	return l.label
}
