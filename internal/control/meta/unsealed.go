package meta

import (
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// Unsealed is what remains of the temporary queues of one name that were deleted, and whose copies may not know that.
type Unsealed struct {
	// Group is that of the latest.
	Group   ident.Group
	Holders []ident.Node
}

// With adds a later queue of that name.
func (u Unsealed) With(q *Queue) Unsealed {
	return Unsealed{q.Group, slices.Compact(slices.Sorted(slices.Values(slices.Concat(u.Holders, q.Holders()))))}
}

// FreeNames forgets the Unsealed of some names, if Groups are still the latest of each. It comes only from the controller, and needs version.Fourth.
type FreeNames struct{ Groups map[Name]ident.Group }

func (c FreeNames) apply(s *State) (r Result, _ *Error) {
	for name, g := range c.Groups {
		if u, kept := s.Unsealed[name]; kept && u.Group == g {
			delete(s.Unsealed, name)
			r.Changed = true
		}
	}
	return r, nil
}

// MayGetNamesake reports whether the queue can be deleted without its copy's knowledge, and its name be given to a replicated queue.
func (q *Queue) MayGetNamesake() bool {
	return q.Temporary() && !q.Closed && !strings.HasPrefix(q.Name, "amq.gen-")
}

// NeedsNameLease reports whether the queue is served only under a lease: see protocol.NameLeasePeriod. One that
// is not exclusive must outlast an outage of the metadata, so its name is kept until its node has heard.
func (q *Queue) NeedsNameLease() bool { return q.MayGetNamesake() && q.Exclusive() }

// noteUnsealed precedes the deletion of a queue, or of nil, that nobody has sealed.
func (s *State) noteUnsealed(q *Queue) {
	if q == nil || !q.MayGetNamesake() {
		return
	}
	s.changes.Unsealed = append(s.changes.Unsealed, q)
	if s.Upgrade.Active >= version.Fourth {
		if s.Unsealed == nil {
			s.Unsealed = map[Name]Unsealed{}
		}
		name := Name{q.VHost, q.Name}
		s.Unsealed[name] = s.Unsealed[name].With(q)
	}
}
