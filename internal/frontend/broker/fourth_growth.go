package broker

import (
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// hasNoGrants is true while the metadata's leader may run v0.5.0. A node then judges by the census, and by its own letters alone.
func (b *Broker) hasNoGrants() bool { return b.version() < version.Fifth }

func (g *grant) ageWithoutGrants() { g.forgetSaved(g.b.loop.Now() - 3*censusPeriod) }

// mustWaitWithoutGrants adds no more than the limit at a time, since other nodes may be filling the same room.
func (s *survey) mustWaitWithoutGrants(m *deadletter.Message, aheadBytes, growthBytes int64) bool {
	if !s.tenant().counted {
		s.b.tenants.census()
		return true
	}
	limit, _ := s.storageLimit()
	unreportedBytes := s.b.grants[s.vhost].spentBytes() + aheadBytes
	return unreportedBytes > 0 && unreportedBytes+growthBytes > limit || !s.hasRoom(m, aheadBytes+growthBytes)
}
