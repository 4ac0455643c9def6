package routing

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Unattended is a set of queues that live only for consumers whose nodes have failed. Each ends unless a consumer
// returns, so a chooser passes over it, and it must know which of its messages would otherwise have gone elsewhere.
type Unattended map[ident.Group]bool

// NewUnattended returns nil for no queues.
func NewUnattended(groups []ident.Group) Unattended {
	if len(groups) == 0 {
		return nil
	}
	u := make(Unattended, len(groups))
	for _, g := range groups {
		u[g] = true
	}
	return u
}

func (u Unattended) lacks(t Target) bool { return !u[t.Group] }

// hasAll reports whether there are targets, and each is unattended.
func (u Unattended) hasAll(targets []Target) bool {
	return len(u) > 0 && len(targets) > 0 && !slices.ContainsFunc(targets, u.lacks)
}
