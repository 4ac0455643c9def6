package meta

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// The first release imports without a hold: it orders the file's policies, and gives some queues interim ones meanwhile.
// This file applies its commands exactly as it does, and clears away what an import of its has left. Nothing here is sent any more.

const (
	// InterimPrefix begins the name of each interim policy.
	InterimPrefix = "drover.import."
	// markerPattern matches nothing. An interim policy that has it only says that the import has set some policies without their limits.
	markerPattern = ".^"
)

// interims returns a vhost's interim policies.
func (t *VHostTable) interims(vhost string) (found []Policy) {
	for p := range t.Policies(vhost).After(InterimPrefix, false) {
		if !strings.HasPrefix(p.Name, InterimPrefix) {
			break
		}
		found = append(found, policyRecord(vhost, p))
	}
	return found
}

// IsOutranked reports whether interim policies govern anything in a vhost.
func (t *VHostTable) IsOutranked(vhost string) bool {
	return slices.ContainsFunc(t.interims(vhost), func(p Policy) bool { return p.Pattern != markerPattern })
}

// hasOtherInterims reports whether a file's policies would meet interim ones that stand for those of another file.
func (t *VHostTable) hasOtherInterims(c Claim) bool {
	isOthers := func(p Policy) bool { return p.Pattern != markerPattern && !strings.HasPrefix(p.Name, c.Interims) }
	return slices.ContainsFunc(t.interims(c.VHost), isOthers)
}

func (s *State) deleteInterims(vhost, prefix, by string) {
	for _, p := range s.VHosts.interims(vhost) {
		if strings.HasPrefix(p.Name, prefix) {
			_, _ = DeletePolicy{VHost: vhost, Name: p.Name, Operator: p.Operator, By: by}.apply(s) // It exists.
		}
	}
}

// admittedPolicy is one of an import that has been found to fit.
type admittedPolicy struct{ PutPolicy }

func (c admittedPolicy) apply(s *State) (Result, *Error) {
	v, compiled, err := s.VHosts.compile(c.Policy)
	if err != nil {
		return Result{}, err
	}
	return s.setPolicy(v, c.Policy.VHost, compiled, c.By), nil
}

// Need is what the policies of an import add to a vhost's part of the catalog, at most.
type Need struct {
	_                                       struct{} `cbor:",toarray"`
	VHost                                   string
	RecordBytes, EncodedBytes, ImprintBytes int64
}

// checkNeeds refuses an import whose policies would not all fit. It changes nothing.
func (s *State) checkNeeds(needs []Need) *Error {
	var others weight
	for _, n := range needs {
		v := cmp.Or(s.VHosts.vhosts[n.VHost], new(vhost))
		own := weight{recordBytes: n.RecordBytes, encodedBytes: n.EncodedBytes + v.weight.subjects*max(n.ImprintBytes-v.imprints.largest, 0)}
		if err := s.checkRoomFor(v, n.VHost, own, others); err != nil {
			return Errorf(Precondition, "nothing was imported. The file's policies, with the interim ones that keep each queue from a wrong limit meanwhile, "+
				"need %d KiB more in vhost '%s', and %w", n.RecordBytes>>10+1, n.VHost, err)
		}
		others.recordBytes, others.encodedBytes = others.recordBytes+own.recordBytes, others.encodedBytes+own.encodedBytes
	}
	return nil
}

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
		if s.VHosts.vhosts[vhost] == nil {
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

// isAbandoned reports whether an import without a hold has left the exchange partly bound.
func (e *Exchange) isAbandoned() bool { return e.Unfinished && !e.Held }

// Finishes sorts the abandoned exchanges from which a file has bindings. That release did not record whose they were. The file
// may be the same only if it has every binding that was made, and more. An application's binding to a temporary queue does not count.
func (d *Definitions) Finishes(existing *Definitions) (finished, others []Name) {
	wanted := map[Name]map[bindingID]bool{}
	for _, x := range existing.Exchanges {
		if x.isAbandoned() {
			wanted[Name{x.VHost, x.Name}] = map[bindingID]bool{}
		}
	}
	for _, b := range d.Bindings {
		if ids := wanted[Name{b.VHost, b.Source}]; ids != nil {
			ids[b.id()] = true
		}
	}
	isTemporary := map[ident.Group]bool{}
	for _, q := range existing.Queues {
		isTemporary[q.Group] = !q.Durable && q.AutoDelete || declaration(q).Exclusive
	}
	made, isStrange := map[Name]int{}, map[Name]bool{}
	for _, b := range existing.Bindings {
		switch source := (Name{b.VHost, b.Source}); {
		case wanted[source] == nil:
		case wanted[source][b.id()]:
			made[source]++
		case !isTemporary[b.Group]:
			isStrange[source] = true
		}
	}
	for _, x := range existing.Exchanges {
		switch name := (Name{x.VHost, x.Name}); {
		case len(wanted[name]) == 0:
		case isStrange[name] || made[name] == 0 || made[name] == len(wanted[name]):
			others = append(others, name)
		default:
			finished = append(finished, name)
		}
	}
	return finished, others
}
