package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
)

// A revocation is reported as done without a few silent nodes, since they will find themselves cut off (package
// controller). But one of them may find other company first, and serve on without the feed. That company knows
// of the revocation, so such a node asks those that it hears, in turn.
//
// A node whose disk has stalled gets no feed either. The leader sends it the rights unasked, and waits for its answer.

const (
	// compareAfterTicks outlasts an election, after which the feed brings the rights anyway.
	compareAfterTicks = 5
	// A cell that waits for rights looks at the machine's copy every rightsPoll, since another cell may be fetching them.
	// It asks once that has not advanced for rightsPatience.
	rightsPoll     = 20 * time.Millisecond
	rightsPatience = time.Second
)

// rightsFetch is how the client gets the rights that an update has named but not brought.
type rightsFetch struct {
	client    *Client
	announced uint64 // the highest version that was named
	source    rightsSource
	// seen is the machine's query as it has been since seenAt.
	seen   meta.RightsQuery
	seenAt time.Duration
	// isDue says that the next query need not wait.
	isDue bool
	timer *loop.Timer
}

type rightsSource struct {
	node     ident.Node
	isLeader bool
}

// tickRights asks one node whether it knows of a revocation that this one has missed.
func (f *rightsFetch) tickRights() {
	c := f.client
	if c.synced {
		f.pursueRights() // Another cell may have heard more.
	}
	if c.Connected() || !c.synced {
		c.unfedTicks = 0
		return
	}
	if c.unfedTicks++; c.unfedTicks < compareAfterTicks {
		return
	}
	cl := c.Cluster()
	company := slices.DeleteFunc(slices.Clone(cl.Nodes), func(n meta.Node) bool { return n.ID == c.mesh.Self() || !c.mesh.Reaches(n.ID) })
	if len(company) > 0 {
		f.askForRights(rightsSource{node: company[c.unfedTicks%len(company)].ID})
	}
}

func (f *rightsFetch) askForRights(source rightsSource) {
	c := f.client
	q, _ := c.opts.Rights.Query()
	if source.isLeader {
		c.send(source.node, protocol.ToController{Rights: &q})
	} else {
		c.mesh.Send(source.node, peer.ToFeed, meta.Encode(protocol.ToFeed{Rights: &protocol.Rights{Version: q.Version, Next: q.Next}}))
	}
}

// onRights answers such a question, or takes an answer. Versions grow across a recovery of the metadata too.
func (f *rightsFetch) onRights(from ident.Node, theirs *protocol.Rights) {
	c := f.client
	update := cmp.Or(theirs.Update, updateOf(theirs.Access))
	switch {
	case !c.synced:
	case update == nil:
		f.answerRights(from, meta.RightsQuery{Version: theirs.Version, Next: theirs.Next})
	case theirs.FromLeader || !c.Connected():
		f.takeRights(rightsSource{from, theirs.FromLeader}, update, theirs.Term)
		f.pursueRights()
		if theirs.FromLeader {
			c.send(from, protocol.ToController{Enforces: c.Cluster().Version})
		}
	}
}

func (f *rightsFetch) answerRights(to ident.Node, q meta.RightsQuery) {
	c := f.client
	cl := c.Cluster()
	if isOfUse := q.Version < cl.Revoked || q.Next != "" && q.Version <= cl.Version; !isOfUse {
		return
	}
	later := protocol.Rights{Version: cl.Version}
	if cl.Upgrade.Active >= version.Sixth {
		later.Update = cl.Answer(q)
	} else {
		later.Access = cl.Listed()
	}
	c.mesh.Send(to, peer.ToFeed, meta.Encode(protocol.ToFeed{Rights: &later}))
}

// takeRights gives an update to the machine's copy. A call of pursueRights must follow.
func (f *rightsFetch) takeRights(source rightsSource, u *meta.RightsUpdate, term uint64) {
	c := f.client
	wasUsed := c.opts.Rights.Take(u, term)
	q, isFetching := c.opts.Rights.Query()
	if wasUsed && u.Anew { // It may be of another history.
		f.announced = 0
	}
	// Of the cells that ask for the same page, only the one whose answer was used goes on.
	f.announced, f.source, f.isDue = max(f.announced, u.Version), source, wasUsed || !isFetching && q.Version < u.Version
}

// pursueRights publishes the machine's copy if it has changed, and asks for what that lacks.
func (f *rightsFetch) pursueRights() {
	c := f.client
	if next := *c.Cluster(); f.setRights(&next) {
		c.cluster.Store(&next)
		c.saver.note(&next)
		c.announce(&next)
		c.reports.reportSoon()
	}
	now := c.loop.Now()
	q, isFetching := c.opts.Rights.Query()
	if q != f.seen {
		f.seen, f.seenAt = q, now
	}
	if !isFetching && c.Cluster().Version >= f.announced {
		return
	}
	if f.isDue || now-f.seenAt >= rightsPatience {
		f.isDue, f.seenAt = false, now
		f.askForRights(f.source)
	}
	if !f.timer.Pending() {
		f.timer = c.loop.After(rightsPoll, f.pursueRights)
	}
}

// setRights puts the machine's copy into a Cluster, and reports whether that changes anything.
func (f *rightsFetch) setRights(next *meta.Cluster) (changed bool) {
	c := f.client
	access, isOutdated := c.opts.Rights.Access()
	changed = access != next.Access || isOutdated != next.LacksRevocation
	if next.Access, next.LacksRevocation = access, isOutdated; access.HasUsers() {
		next.Remembered = nil
	}
	return changed
}

// awaitRights calls done once Cluster has a version of the rights, or patience has run out.
func (f *rightsFetch) awaitRights(version uint64, patience time.Duration, done func(hasThem bool)) {
	c := f.client
	cluster := c.Cluster() // A node that has never been fed has none.
	if hasThem := version == 0 || cluster != nil && cluster.Access != nil && cluster.Version >= version; hasThem || patience <= 0 {
		done(hasThem)
		return
	}
	c.loop.After(rightsPoll, func() { f.awaitRights(version, patience-rightsPoll, done) })
}
