package controller

import (
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

const (
	// revocationPatience is how long the answer to a revocation waits for the nodes. It is less than a feed waits for an answer.
	revocationPatience = 8 * time.Second
	// grantPatience is how long a right that clients in session can use waits for them. Logins ask the metadata instead.
	grantPatience = 3 * time.Second
	// A node that may be cut off asks 32 machines, itself perhaps included, and serves on if it hears half of them (package core).
	// Once it knows of 250 it asks fewer, down to eight. So this many machines together are sure to find out that they are cut off.
	strandedMax        = 15
	strandedMaxIfLarge = 3
	// largeAbove leaves a margin for the nodes that they remember, and the metadata does not.
	largeAbove = 125
)

// revoker holds back the answer to a command that takes a right away, until no node can go on granting it.
//
// A node checks rights against its own copy of them, also while it hears no metadata leader. So a node
// that is out of reach cannot be made to stop, and the most that can be done is to say so.
type revoker struct {
	*term
	roster  *roster
	waiters []revocation
	// grants wait only for the nodes that are up, and do not fail. Each needs all that an earlier one does.
	grants []revocation
}

type revocation struct {
	version  uint64 // of the Access that every node must have
	deadline time.Duration
	done     func(unaware []string, _ *meta.Error)
}

// whenKnown calls done once an applied command is in force everywhere but on a few silent nodes, which it names, or else with an error.
// A repeated command changes nothing, but the first may still not have reached them.
func (rv *revoker) whenKnown(cmd meta.Command, out meta.Outcome, done func(unaware []string, _ *meta.Error)) {
	onlyGrants := out.Result.Changed && !out.Result.Revoked
	failed := out.Err != nil && out.Err.Kind != meta.NotFound
	continues := len(out.Result.Remaining) > 0 // The command that ends the vhost's deletion waits for all of it.
	if onlyGrants && rv.state.Access().ConcernsSessions(cmd) {
		rv.grants = append(rv.grants, revocation{rv.state.Access().Version, rv.loop.Now() + grantPatience, done})
		return
	}
	if !meta.MayRevoke(cmd) || onlyGrants || failed || continues {
		done(nil, nil)
		return
	}
	r := revocation{rv.state.Access().Revoked, rv.loop.Now() + revocationPatience, done}
	if !rv.conclude(r) {
		rv.waiters = append(rv.waiters, r)
	}
}

// tellStalled sends the rights to the nodes that have missed a revocation because a stalled disk keeps them off the feed.
func (rv *revoker) tellStalled() {
	access, now := rv.state.Access(), rv.loop.Now()
	for _, record := range rv.state.Nodes.All() {
		n := rv.roster.nodes[record.ID]
		isDue := n.toldRightsAt == 0 || now-n.toldRightsAt >= invitePeriod
		if n.accessVersion < access.Revoked && isDue && !n.subscribed() && rv.mesh.Stalls(n.ID) {
			n.toldRightsAt = now
			rv.tell(n, meta.RightsQuery{Version: n.accessVersion})
		}
	}
}

// tell answers a query outside the node's subscription.
func (rv *revoker) tell(n *node, q meta.RightsQuery) {
	rights := protocol.Rights{Version: rv.state.Access().Version, Access: rv.listedAccess(), FromLeader: true, Term: rv.number}
	if rights.Access == nil {
		rights.Update = rv.state.Access().Answer(q)
	}
	rv.sendAnySize(n.ID, meta.Encode(protocol.ToFeed{Rights: &rights}))
}

// check answers the waiters whose time has come. A later one needs all that an earlier one does.
func (rv *revoker) check() {
	for len(rv.waiters) > 0 && rv.conclude(rv.waiters[0]) {
		rv.waiters = rv.waiters[1:]
	}
	for len(rv.grants) > 0 && (rv.loop.Now() >= rv.grants[0].deadline || !rv.isLacked(rv.grants[0].version)) {
		granted := rv.grants[0]
		rv.grants = rv.grants[1:]
		granted.done(nil, nil)
	}
}

// isLacked reports whether some node that is up has yet to get a version of the rights.
func (rv *revoker) isLacked(version uint64) bool {
	return len(rv.nodesWhere(func(n *node) bool { return !n.Down && n.accessVersion < version })) > 0
}

// conclude answers a revocation if it can be answered now.
func (rv *revoker) conclude(r revocation) bool {
	isUnaware := func(n *node) bool { return n.accessVersion < r.version }
	unaware := rv.nodesWhere(func(n *node) bool { return isUnaware(n) && !(n.Down && n.Hidden()) })
	// Any node that is out of reach may be keeping them company, even if it has heard, or has been replaced.
	apart := func(n *node) bool { return isUnaware(n) || n.Down && !rv.mesh.Stalls(n.ID) }
	switch {
	case len(unaware) == 0, rv.willStopServing(rv.nodesWhere(apart)):
		r.done(namesOfNodes(unaware), nil)
	case rv.loop.Now() >= r.deadline:
		r.done(nil, unreached(unaware))
	default:
		return false
	}
	return true
}

// nodesWhere leaves out the nodes that are silent, and whose copies have all been replaced.
func (rv *revoker) nodesWhere(match func(*node) bool) (nodes []*node) {
	for _, record := range rv.state.Nodes.All() {
		n := rv.roster.nodes[record.ID]
		desired, leaving := rv.state.Queues.Load(n.ID)
		if vacated := n.Down && n.Unwanted() && desired+leaving == 0 && !rv.mesh.Stalls(n.ID); match(n) && !vacated {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// willStopServing reports whether some nodes are either dead, or will let their clients go because they are cut off.
// That is so if they are silent, few, and have no queue that they could keep running among themselves.
// If they find other company first, they learn the rights from that (package feed).
func (rv *revoker) willStopServing(nodes []*node) bool {
	answers := func(n *node) bool { return !n.Down || rv.mesh.Alive(n.ID) || rv.mesh.Stalls(n.ID) }
	most := strandedMax
	if len(rv.state.Nodes.All()) > largeAbove {
		most = strandedMaxIfLarge
	}
	apart := ident.Machines{}
	for _, n := range nodes {
		apart.Add(n.ID)
	}
	if len(apart) > most || len(apart) >= rv.others(apart) || slices.ContainsFunc(nodes, answers) {
		return false
	}
	if len(apart) == 1 {
		return true
	}
	heldOn := map[ident.Group]ident.Machine{}
	for _, n := range nodes {
		for _, g := range rv.state.Queues.Held(n.ID) {
			if on, held := heldOn[g]; held && on != n.ID.Machine() && g != ident.MetaGroup {
				return false
			}
			heldOn[g] = n.ID.Machine()
		}
	}
	return true
}

// others counts the machines that are meant to be there, apart from some.
func (rv *revoker) others(apart ident.Machines) int {
	return len(meta.Machines(rv.state.Nodes.All(), func(n meta.Node) bool { return !n.Unwanted() && !apart[n.ID.Machine()] }))
}

func namesOfNodes(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func unreached(nodes []*node) *meta.Error {
	return meta.Errorf(meta.Incomplete, "the change is saved, but these nodes have not confirmed it, and may still serve clients under the old rights: %s. "+
		"Stop them, or restore their network. They take up the change before anything else when they return", strings.Join(namesOfNodes(nodes), ", "))
}
