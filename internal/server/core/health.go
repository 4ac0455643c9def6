package core

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

const (
	// freezeMin is the shortest standstill that is worth a warning. Peers have
	// given the node up by then, and elected other leaders.
	freezeMin = 2 * time.Second
	// freezeMemory is how long the warning outlasts the freeze. During one, the
	// node can tell nobody.
	freezeMemory = 30 * time.Second
	// noMetadataAfter outlasts an election of the metadata leader.
	noMetadataAfter = 5 * time.Second
	// brokenLinkAfter outlasts the detours that a restart or a hiccup can cause.
	brokenLinkAfter = 5 * time.Second
)

// checkup raises the warnings that the node's parts cannot see for themselves.
type checkup struct {
	monitor *health.Monitor

	checkedAt time.Duration
	// froze is the length of a recent standstill, which ended at thawedAt.
	froze, thawedAt time.Duration
	// withoutMetadata adds up checks, and not the clock, so that a freeze does not count.
	withoutMetadata time.Duration
}

// run must be called every tidyPeriod.
func (c *checkup) run(now time.Duration, hasMetadata bool, hearsMostVoters func() bool) {
	if standstill := now - c.checkedAt; c.checkedAt != 0 && standstill >= freezeMin {
		c.thawedAt, c.froze = now, standstill
	} else if now-c.thawedAt > freezeMemory {
		c.froze = 0
	}
	c.checkedAt = now
	c.monitor.ReviewRefusals(now)

	c.withoutMetadata += tidyPeriod
	if hasMetadata {
		c.withoutMetadata = 0
	}
	isDue, remedy := c.withoutMetadata >= noMetadataAfter, meta.NoLeaderRemedy
	if isDue && !hearsMostVoters() {
		remedy += meta.NoLeaderLastResort
	}
	c.monitor.Set(health.NoMetadata, isDue, "cannot reach a metadata leader, so declarations, drains and repairs wait. %s", remedy)
}

// hearsMostVoters reports whether a majority of the metadata's voters is running, as far as this node knows them.
func (c *Core) hearsMostVoters() bool {
	voters := cmp.Or(c.Feed.Cluster(), new(meta.Cluster)).Voters
	return member.Initial(voters).Majority(func(m member.Member) bool { return c.Mesh.Alive(m.Node) })
}

// checkLinks warns of broken links. Relays hide them from clients, so nothing else would show them.
func (c *Core) checkLinks() {
	const shownMax = 8
	var names []string
	if cluster := c.Feed.Cluster(); cluster != nil {
		for _, n := range c.Mesh.Detours(brokenLinkAfter) {
			names = append(names, cluster.NodeName(n))
		}
	}
	slices.Sort(names)
	c.Health.Set(health.LinkBroken, len(names) > 0, "nodes that it reaches only through another: %d (%s)",
		len(names), strings.Join(names[:min(len(names), shownMax)], ", "))
}
