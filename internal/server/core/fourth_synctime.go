package core

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// A binary without version.Fifth answers no question about health. Beside one, the metadata leader compares mean sync times.

// Sync times are averaged over windows of syncWindow, in which there were syncsMin at least.
const (
	syncWindow = 5 * time.Second
	syncsMin   = 2
)

type syncMeans struct {
	windowStart time.Duration
	before      wal.Stats // at windowStart
	means       [2]time.Duration
}

// observe takes the log's figures, about once a second.
func (m *syncMeans) observe(now time.Duration, s wal.Stats) {
	syncs := s.Syncs - m.before.Syncs
	if now-m.windowStart < syncWindow || syncs < syncsMin {
		return
	}
	m.means = [2]time.Duration{m.means[1], (s.SyncTime - m.before.SyncTime) / time.Duration(syncs)}
	m.windowStart, m.before = now, s
}

// meanSyncTime is how long syncs have been taking for two windows on end, or zero if that is not known or not needed.
func (c *Core) meanSyncTime() time.Duration {
	if c.ActiveVersion() >= version.Fifth {
		return 0
	}
	return slices.Min(c.syncMeans.means[:])
}

func (c *Core) ignoresHealthQuestions(id ident.Node) bool {
	if c.Feed.Cluster() == nil {
		return false
	}
	n, _ := c.Feed.Cluster().Node(id)
	return n.Versions.Newest < version.Fifth
}
