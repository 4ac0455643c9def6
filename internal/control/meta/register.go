package meta

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/version"
)

// Registry is the part of the State that has each node's latest run.
type Registry struct {
	registrations map[ident.Node]trust.Registration
}

// Register stores a node's Registration, unless the metadata has a later one. A zero
// one only reads. The Result has the Registration that is in force.
//
// A run can send it only once its Join has committed, and Join refuses a run that is
// earlier than the last. So a late proposal of a former run never replaces a live one's.
type Register struct {
	Node         ident.Node
	Registration trust.Registration
}

func (c Register) apply(s *State) (Result, *Error) {
	if _, known := s.Nodes.Get(c.Node); !known {
		return Result{}, Errorf(NotFound, "node %v has not joined", c.Node)
	}
	current, has := s.Registry.registrations[c.Node]
	if !has {
		current.Rewound = s.Stage > 0 || s.EraStart > 0 // The lost entries may have held all of the node's registrations.
	}
	changed := c.Registration.Supersedes(current)
	if changed && s.Upgrade.Active >= version.Fourth {
		c.Registration = c.Registration.Following(current)
	}
	if changed {
		current, s.Registry.registrations[c.Node] = c.Registration, c.Registration
	}
	current.Earlier = nil // Outcomes are stored, and the node has no use for it.
	result := Result{Changed: changed, Registration: &current}
	if onlyReads := c.Registration.Boot == 0; onlyReads {
		result.Standing = s.Registry.suspensionsOf(c.Node)
	}
	return result, nil
}

// DeniesRun is trust.Registration.Denies.
func (reg *Registry) DeniesRun(n ident.Node, run ident.Boot) bool {
	return reg.registrations[n].Denies(run)
}

// suspensionsOf returns, in order of node, those that are known to be in force. A rewound one may have been lifted.
func (reg *Registry) suspensionsOf(n ident.Node) (standing []trust.Standing) {
	for by, r := range reg.registrations {
		for _, suspension := range r.Suspensions {
			if suspension.Node == n && !r.Rewound {
				standing = append(standing, trust.Standing{By: by, Boot: r.Boot, Seq: suspension.Seq})
			}
		}
	}
	slices.SortFunc(standing, func(a, b trust.Standing) int { return cmp.Compare(a.By, b.By) })
	return standing
}

// rewindRegistrations follows a Rewind or a new stage. Entries may then have been lost that registered later
// runs, and lifted any suspension.
func (reg *Registry) rewindRegistrations() {
	for n, r := range reg.registrations {
		r.Rewound = true
		reg.registrations[n] = r
	}
}
