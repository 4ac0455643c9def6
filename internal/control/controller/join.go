package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

// No record of a node is ever deleted, and only an operator's new era may have lost one. A node that has
// joined and is unknown all the same is from another history, whose queues may have the IDs of this one's.
const otherHistory = "this node has joined the cluster before, but the metadata leader knows nothing of that, so the disks of the metadata's " +
	"voters have gone back in time. Start the voters that have the current metadata. If there are none, salvage this node's messages and empty its data directory"

const disprovedHistory = "this node has set its files aside because they were from a second history of the metadata, and the metadata leader is of that history too: " +
	"it knows nothing of the member that showed this. Stop the nodes that follow that leader, move their data directories aside, and start them again. " +
	"Or, if theirs is the history to keep, move the set-aside-*-disproved-* directories out of this node's data directory"

// A node that joined now might join the false history, and would then block the true one's publishers too.
const undecidedHistory = "the cluster has two histories, and takes no new node until an operator has chosen one: see `drover status`. " +
	"If the other is the one to keep, stop every node of this one, and then restart this node"

// disputeLasts is how long a claim that was refused counts. A node that runs repeats its claim sooner.
const disputeLasts = 30 * time.Second

// claimPatience is how long a disk that claims the name of another has to show that it runs.
const claimPatience = 3 * time.Second

// onSubscribe calls admit once the node's record is as it claims, which may take
// a Join. That is also the only way for a node to stop being Down.
func (r *roster) onSubscribe(from ident.Node, msg *protocol.ToController, admit func(*node)) {
	claim := *msg.Subscribe
	claim = meta.Node{ID: from, Name: claim.Name, Zone: claim.Zone, Rack: claim.Rack, Addr: claim.Addr, Boot: claim.Boot, Release: claim.Release, Versions: claim.Versions, Cell: claim.Cell, LastCell: claim.LastCell}
	if !claim.IsFirst() {
		claim.Zone, claim.Rack = "", "" // The first cell speaks for the machine.
	}
	if r.state.Upgrade.Active < version.Third {
		claim.LastCell, claim.Zone = 0, ""
	}
	n := r.nodes[from]
	if n != nil && claim.IsFirst() {
		claim.Zone = cmp.Or(claim.Zone, n.Zone)
	}
	if n == nil && msg.Joined && msg.Era >= member.Era(r.number) {
		r.c.send(from, protocol.ToFeed{Refusal: otherHistory})
		return
	}
	if n == nil && slices.ContainsFunc(msg.Disproofs, r.appliesHere) {
		r.noteDispute(claim)
		r.c.send(from, protocol.ToFeed{Refusal: disprovedHistory})
		return
	}
	if n == nil && len(r.state.Rivals.Open()) > 0 {
		r.c.send(from, protocol.ToFeed{Refusal: undecidedHistory})
		return
	}
	if refusal := r.refusalToGrow(claim); refusal != "" {
		r.c.send(from, protocol.ToFeed{Refusal: refusal, Alone: true})
		return
	}
	if r.wouldGrowFromOne(claim) && !r.mesh.AnsweredSince(from, time.Nanosecond) {
		return // It must have heard this run: see feed.Client.SawAlone.
	}
	if n != nil && n.watched && !r.mesh.Alive(from) {
		return // it can talk but not listen, or its disk has stalled
	}
	if r.state.Registry.DeniesRun(from, msg.Registered) {
		r.deny(from, msg.Registered)
		return
	}
	if n != nil && !n.Down && claim == claimOf(n.Node) {
		admit(n)
		return
	}
	if n != nil {
		r.mesh.Marks.LearnBoot(from, n.Boot) // Shown a later run than its own, an old disk knows what it is.
	}
	if r.joining[from] == claim {
		return
	}
	holder, besideHolder := r.runningNamesake(claim)
	if besideHolder && n == nil {
		r.c.send(from, protocol.ToFeed{Stray: true, Refusal: meta.NameInUse(holder).Text})
		return
	}
	r.joining[from] = claim
	isUnerased := n != nil && n.Erased && !msg.Erased && r.state.Upgrade.Active >= version.Seventh
	r.joinIfRunning(meta.Join{Node: claim, Stray: msg.Stray || besideHolder, Unerased: isUnerased}, r.loop.Now(), admit)
}

// deny tells a node that this history lacks one of its runs. A leader that was deposed may only be behind, so it first shows that it is not.
func (r *roster) deny(id ident.Node, run ident.Boot) {
	r.proposer.barrier(func() {
		if r.state.Registry.DeniesRun(id, run) {
			r.c.send(id, protocol.ToFeed{Denied: run})
		}
	})
}

// appliesHere reports whether a disproof is of this leader's history. That is hearsay, so the leader sets nothing aside.
// But the history must not make good the voters that it loses, or no disk would be left that could be disproved.
func (r *roster) appliesHere(d protocol.Disproof) bool {
	return d.Cluster == r.mesh.Cluster() && r.nodes[d.Member] == nil && member.Era(r.number) == 0
}

// noteDispute keeps the claimant's disproved disk from being replaced by automatic repair.
func (r *roster) noteDispute(claim meta.Node) {
	holder, held := r.state.Nodes.Holder(claim.Name)
	if !held {
		return
	}
	n, now := r.nodes[holder.ID], r.loop.Now()
	if now >= n.disputedUntil {
		r.log.Error("refusing to let a node join, and holding its repair back", "node", claim.Name, "reason", disprovedHistory)
	}
	n.disputedUntil = now + disputeLasts
}

// wouldGrowFromOne reports whether a node would be the cluster's second. The founder's own cells are no growth.
func (r *roster) wouldGrowFromOne(claim meta.Node) bool {
	return r.nodes[claim.ID] == nil && claim.IsFirst() && len(meta.Machines(r.state.Nodes.All(), meta.Node.IsFirst)) <= 1
}

// refusalToGrow says why a new machine cannot join, if it cannot.
func (r *roster) refusalToGrow(claim meta.Node) string {
	if !r.wouldGrowFromOne(claim) || r.c.opts.RefusalToGrow == nil {
		return ""
	}
	refusal := r.c.opts.RefusalToGrow(claim.Addr)
	if refusal != "" && !r.refusedToGrow {
		r.refusedToGrow = true
		r.log.Warn("refusing to let another node join", "reason", refusal)
	}
	return refusal
}

// joinIfRunning has a disk that claims another's name first answer a question that was asked after its claim came.
// The network may deliver the claim of a dead process after its successor has joined.
func (r *roster) joinIfRunning(c meta.Join, claimedAt time.Duration, admit func(*node)) {
	id := c.Node.ID
	switch holder, held := r.state.Nodes.Incumbent(c.Node); {
	case r.joining[id] != c.Node:
	case !held || holder.ID == id || r.mesh.AnsweredSince(id, claimedAt):
		r.join(c, admit)
	case r.loop.Now()-claimedAt < claimPatience:
		r.after(waitPoll, func() { r.joinIfRunning(c, claimedAt, admit) })
	default:
		delete(r.joining, id) // If it runs, it asks again.
	}
}

func (r *roster) join(c meta.Join, admit func(*node)) {
	claim, from := c.Node, c.Node.ID
	first := r.nodes[from] == nil
	r.proposer.propose(c, func(out meta.Outcome) {
		if r.joining[from] != claim {
			return
		}
		delete(r.joining, from)
		if out.Err != nil {
			if holder, held := r.state.Nodes.Holder(claim.Name); held && holder.Down && first && claim.IsFirst() && !c.Stray {
				r.nodes[holder.ID].awaitedUntil = r.loop.Now() + disputeLasts
			}
			r.c.send(from, protocol.ToFeed{Refusal: out.Err.Text})
			return
		}
		delete(r.claimedAt, from)
		r.logJoin(r.nodes[from].Node, first)
		admit(r.nodes[from])
	})
}

// claimOf is what a node said of itself when it last joined.
func claimOf(n meta.Node) meta.Node {
	if !n.IsFirst() {
		n.Zone, n.Rack = "", ""
	}
	return meta.Node{ID: n.ID, Name: n.Name, Zone: n.ClaimedSite().Zone, Rack: n.ClaimedSite().Rack, Addr: n.Addr, Boot: n.Boot, Release: n.Release, Versions: n.Versions, Cell: n.Cell, LastCell: n.LastCell}
}

// runningNamesake reports whether another disk holds the claimed name, and has
// answered a question that was asked after the claim was first made. That it is not
// yet Down would prove nothing: a replacement can start within a second.
func (r *roster) runningNamesake(claim meta.Node) (holder meta.Node, running bool) {
	holder, held := r.state.Nodes.Holder(claim.Name)
	known, _ := r.state.Nodes.Get(claim.ID)
	if !held || !claim.IsFirst() || holder.ID == claim.ID || holder.Addr == claim.Addr || known.State == meta.Removed {
		return holder, false
	}
	since, seen := r.claimedAt[claim.ID]
	if !seen {
		since = r.loop.Now()
		r.claimedAt[claim.ID] = since
		r.log.Warn("another machine claims the name of a node", "node", claim.Name, "address", claim.Addr, "holder_address", holder.Addr)
	}
	return holder, r.mesh.AnsweredSince(holder.ID, since)
}

func (r *roster) logJoin(n meta.Node, first bool) {
	switch {
	case !n.IsFirst():
		r.log.Debug("cell joined", "node", n.Name, "cell", n.Cell)
	case n.State == meta.Removed:
		r.log.Warn("a removed node is running, and stays removed; `drover admit` takes it back", "node", n.Name, "address", n.Addr)
	case n.Superseded:
		r.log.Warn("an earlier disk of a node is running; its copies take part until they have moved", "node", n.Name, "address", n.Addr)
	case first:
		r.log.Info("node joined", "node", n.Name, "rack", n.Rack, "address", n.Addr)
	}
}
