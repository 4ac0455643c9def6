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
	client *Client
	// groups says of each queue whether it is meta.Queue.NeedsNameLease.
	groups map[ident.Group]bool
	ends   time.Duration
	asking bool
	// resumedAt is the end of the node's last standstill.
	tickedAt, resumedAt time.Duration
}

// NameHasLapsed reports whether a temporary queue must stand still, because another queue may have its name by now.
func (c *Client) NameHasLapsed(g ident.Group) bool { return c.names.hasLapsed(g) }

// hasLapsed holds for a queue that needs no lease only if its node may have been removed unawares: in a standstill, or by voters that are silent.
func (l *nameLease) hasLapsed(g ident.Group) bool {
	needsLease, isNamed := l.groups[g]
	if !isNamed || l.client.loop.Now() < l.ends {
		return false
	}
	return needsLease || l.mostVotersAreSilent() || l.hasMissedTicks(l.client.loop.Now()) || l.resumedAt > max(l.ends-protocol.NameLeasePeriod, 0)
}

// mostVotersAreSilent reports whether the metadata may be at work beyond a cut. A voter that refuses connections is taken for stopped.
func (l *nameLease) mostVotersAreSilent() bool {
	voters, silent := l.client.Cluster().Voters, 0
	for _, n := range voters {
		if !l.client.mesh.Heard(n) && !l.client.mesh.Refuses(n) {
			silent++
		}
	}
	return 2*silent > len(voters)
}

func (l *nameLease) hasMissedTicks(now time.Duration) bool {
	return l.tickedAt != 0 && now-l.tickedAt > renewNamesAfter
}

// take is given a record that the leader has just sent.
func (l *nameLease) take(q *meta.Queue) {
	if !q.MayGetNamesake() || !q.IsHeldBy(l.client.mesh.Self()) {
		delete(l.groups, q.Group)
		return
	}
	// The queue existed when the record was sent, which was after the start of any round trip that has ended.
	if since := l.client.loop.Now() - renewNamesAfter/2; len(l.groups) == 0 && l.client.mesh.HeardSince(l.client.leader, since) {
		l.ends = since + protocol.NameLeasePeriod
	}
	l.groups[q.Group] = q.NeedsNameLease()
}

// tick renews the lease, by asking which of its queues were deleted.
func (l *nameLease) tick() {
	asked := l.client.loop.Now()
	if l.hasMissedTicks(asked) {
		l.resumedAt = asked
	}
	l.tickedAt = asked
	if len(l.groups) == 0 || l.asking || !l.client.subscribed() || l.ends-asked > protocol.NameLeasePeriod-renewNamesAfter {
		return
	}
	l.asking = true
	groups := slices.Sorted(maps.Keys(l.groups))
	l.client.DeletedSpans(groups, func(deleted []ident.GroupSpan, err error) {
		if l.asking = false; err != nil {
			return
		}
		for _, span := range deleted {
			first, _ := slices.BinarySearch(groups, span.From)
			for i := first; i < len(groups) && groups[i] < span.To; i++ {
				if _, isLeased := l.groups[groups[i]]; isLeased {
					l.client.takeDeletion(protocol.Deletion{Group: groups[i]})
				}
			}
		}
		l.ends = asked + protocol.NameLeasePeriod
	})
}
