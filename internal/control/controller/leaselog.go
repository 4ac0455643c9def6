package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// leaseLog is what the applied entries say about leases. Every voter keeps it, so that as a new
// leader it knows whom to wait for, and for which bindings. See journal/leases-across-leaders.md.
type leaseLog struct {
	// note is that of the last entry, which was of stage, and was applied at notedAt. It is nil if that had none.
	note    *meta.LeaseNote
	holders []ident.Node
	left    map[ident.Node]time.Duration
	stage   uint64
	notedAt time.Duration

	// Some holder may lack the changes in recent, which are oldest first. latest has their last version for each route.
	recent []routeVersion
	latest map[route]uint64
	// unlisted, unless it is zero, is a version up to which some holder may lack any change.
	unlisted uint64
}

// route stands for the bindings that differ at most in their arguments or, with only an exchange, for all of that one's.
type route struct {
	exchange         meta.Name
	destination, key string
}

type routeVersion struct {
	route
	version uint64
}

func routeOf(b *meta.Binding) route {
	return route{meta.Name{VHost: b.VHost, Name: b.Source}, b.Destination, b.Key}
}

// restore starts from a snapshot, which has the last note but not the changes.
func (g *leaseLog) restore(s *meta.State, now time.Duration) {
	*g = leaseLog{unlisted: s.VHosts.Routes}
	g.readNote(s, &meta.Entry{Leases: s.Leases, Stage: s.Stage}, now)
}

// readNote must come before the entry is applied.
func (g *leaseLog) readNote(s *meta.State, e *meta.Entry, now time.Duration) {
	holders, ok := s.Nodes.Leaseholders(g.holders[:0], e.Leases)
	if !ok {
		g.note = nil
		return
	}
	g.note, g.holders, g.left, g.stage, g.notedAt = e.Leases, holders, e.LeasesLeft, e.Stage, now
	if g.note.Known >= g.unlisted {
		g.unlisted = 0
	}
	for ; len(g.recent) > 0 && g.recent[0].version <= g.note.Known; g.recent = g.recent[1:] {
		if r := g.recent[0]; g.latest[r.route] == r.version {
			delete(g.latest, r.route)
		}
	}
	if len(g.recent) == 0 {
		g.recent, g.latest = nil, nil
	}
}

// addChanges must come after the entry is applied.
func (g *leaseLog) addChanges(s *meta.State, outcomes []meta.Outcome) {
	if g.note == nil {
		*g = leaseLog{unlisted: s.VHosts.Routes}
		return
	}
	for _, out := range outcomes {
		for _, change := range out.Changes.Routes {
			r := route{exchange: change.Exchange}
			if change.Binding != nil {
				r.destination, r.key = change.Binding.Destination, change.Binding.Key
			}
			if g.latest == nil {
				g.latest = map[route]uint64{}
			}
			g.recent, g.latest[r] = append(g.recent, routeVersion{r, change.To}), change.To
		}
	}
}

// lastChange returns a version of its exchange that has every change of a route, or zero if all holders are noted to have them.
func (g *leaseLog) lastChange(r route) uint64 {
	return max(g.unlisted, g.latest[r], g.latest[route{exchange: r.exchange}])
}

// mayHaveChangesIn reports whether some holder may lack a change of an exchange in one of the vhosts.
func (g *leaseLog) mayHaveChangesIn(vhosts []string) bool {
	return g.unlisted != 0 || slices.ContainsFunc(g.recent, func(r routeVersion) bool { return slices.Contains(vhosts, r.exchange.VHost) })
}
