package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// renewNamesAfter leaves nearly all of the lease for an outage of the metadata.
const renewNamesAfter = 10 * time.Second

// nameLease is the node's right to serve its temporary queues under their names. See protocol.NameLeasePeriod.
type nameLease struct {
	// groups says of each queue whether it is meta.Queue.NeedsNameLease.
	groups map[ident.Group]bool
	ends   time.Duration
	asking bool
	// resumedAt is the end of the node's last standstill.
	tickedAt, resumedAt time.Duration
}

// NameHasLapsed reports whether a temporary queue must stand still, because another queue may have its name by now.
// One that needs no lease does so only if its node may have been removed unawares: in a standstill, or by voters that are silent.
func (c *Client) NameHasLapsed(g ident.Group) bool {
	l := &c.names
	needsLease, isNamed := l.groups[g]
	if !isNamed || c.loop.Now() < l.ends {
		return false
	}
	return needsLease || c.mostVotersAreSilent() || l.hasMissedTicks(c.loop.Now()) || l.resumedAt > max(l.ends-protocol.NameLeasePeriod, 0)
}

// mostVotersAreSilent reports whether the metadata may be at work beyond a cut. A voter that refuses connections is taken for stopped.
func (c *Client) mostVotersAreSilent() bool {
	voters, silent := c.Cluster().Voters, 0
	for _, n := range voters {
		if !c.mesh.Heard(n) && !c.mesh.Refuses(n) {
			silent++
		}
	}
	return 2*silent > len(voters)
}

func (l *nameLease) hasMissedTicks(now time.Duration) bool {
	return l.tickedAt != 0 && now-l.tickedAt > renewNamesAfter
}

// leaseName takes a record that the leader has just sent.
func (c *Client) leaseName(q *meta.Queue) {
	l := &c.names
	if !q.MayGetNamesake() || !q.IsHeldBy(c.mesh.Self()) {
		delete(l.groups, q.Group)
		return
	}
	// The queue existed when the record was sent, which was after the start of any round trip that has ended.
	if since := c.loop.Now() - renewNamesAfter/2; len(l.groups) == 0 && c.mesh.HeardSince(c.leader, since) {
		l.ends = since + protocol.NameLeasePeriod
	}
	l.groups[q.Group] = q.NeedsNameLease()
}

// tickNames renews the lease, by asking which of its queues were deleted.
func (c *Client) tickNames() {
	l, asked := &c.names, c.loop.Now()
	if l.hasMissedTicks(asked) {
		l.resumedAt = asked
	}
	l.tickedAt = asked
	if len(l.groups) == 0 || l.asking || !c.subscribed() || l.ends-asked > protocol.NameLeasePeriod-renewNamesAfter {
		return
	}
	l.asking = true
	groups := slices.Sorted(maps.Keys(l.groups))
	c.DeletedSpans(groups, func(deleted []ident.GroupSpan, err error) {
		if l.asking = false; err != nil {
			return
		}
		for _, span := range deleted {
			first, _ := slices.BinarySearch(groups, span.From)
			for i := first; i < len(groups) && groups[i] < span.To; i++ {
				if _, isLeased := l.groups[groups[i]]; isLeased {
					c.takeDeletion(protocol.Deletion{Group: groups[i]})
				}
			}
		}
		l.ends = asked + protocol.NameLeasePeriod
	})
}
