package steward

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// This is the part of feed.Local that concerns shelves. The steward forms none, so every copy is its own.

// IsAboard implements feed.Local.
func (s *Steward) IsAboard(ident.Group) bool { return false }

// Wants implements feed.Local.
func (s *Steward) Wants(ident.Group, *meta.Queue) bool { return true }

// GroupPlaced implements feed.Local.
func (s *Steward) GroupPlaced(*meta.Queue) {}

// SeatsRemoved implements feed.Local.
func (s *Steward) SeatsRemoved(_ ident.Group, seats []ident.Group, c member.Config) {
	for _, id := range seats {
		s.Removed(id, c)
	}
}
