package meta

import "time"

// An import orders its policies by the catalog that it has read, so that no queue falls to a wrong limit on the way.
// So while it is under way, an import of other policies may not change the same vhost: that would act on a state which nobody
// has chosen. And if one has done so since the catalog was read, the order is void. Either is refused, which is safe at any point.

// importPatience is how long after its last command an import that has not ended still counts as under way.
const importPatience = 30 * time.Second

// ImportPlan says what an import's commands rest on.
type ImportPlan struct {
	// Policies identifies those of its file. Imports of the same policies take the same way, and do not stop each other.
	Policies string
	// AsOf is the Definitions.ImportsAsOf that it has read.
	AsOf uint64
	// Ends says that no further command follows.
	Ends bool `cbor:",omitempty"`
}

// lastImport has the latest change that an import made to a vhost's policies, and the latest by an import of other policies than that one's.
type lastImport struct {
	_           struct{} `cbor:",toarray"`
	Policies    string
	At, OtherAt uint64
	// HeardMillis is the Unix time of that import's last command, unless it has Ended.
	HeardMillis int64
	Ended       bool
}

func (l lastImport) otherAt(policies string) uint64 {
	if l.Policies == policies {
		return l.OtherAt
	}
	return l.At
}

// plannedVHosts yields those whose policies the command changes by a plan, perhaps many times.
func (c Import) plannedVHosts(yield func(string) bool) {
	if c.Plan == nil {
		return
	}
	for _, p := range c.Definitions.Policies {
		if !yield(p.VHost) {
			return
		}
	}
	for _, p := range c.Withdrawn {
		if !yield(p.VHost) {
			return
		}
	}
}

func (s *State) checkOtherImports(c Import) *Error {
	for vhost := range c.plannedVHosts {
		last, exists := s.LastImports[vhost]
		if exists && !last.Ended && last.Policies != c.Plan.Policies && s.now.Sub(time.UnixMilli(last.HeardMillis)).Abs() < importPatience {
			return Errorf(Precondition, "another import is changing the policies of vhost '%s'. Repeat this one when that has ended, or %v after it has been cut off", vhost, importPatience)
		}
		if last.otherAt(c.Plan.Policies) > c.Plan.AsOf {
			return Errorf(Precondition, "another import has changed the policies of vhost '%s' since this one began. Repeat this one when that has ended", vhost)
		}
	}
	return nil
}

func (s *State) noteImport(c Import) {
	for vhost := range c.plannedVHosts {
		if s.vhosts[vhost] == nil {
			continue
		}
		if s.LastImports == nil {
			s.LastImports = map[string]lastImport{}
		}
		s.Imports++
		s.LastImports[vhost] = lastImport{Policies: c.Plan.Policies, At: s.Imports, OtherAt: s.LastImports[vhost].otherAt(c.Plan.Policies)}
	}
	for vhost, last := range s.LastImports {
		if c.Plan != nil && last.Policies == c.Plan.Policies && !last.Ended {
			last.HeardMillis, last.Ended = s.now.UnixMilli(), c.Plan.Ends
			s.LastImports[vhost] = last
		}
	}
}
