package feed

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
)

// Reach knows when this node could not reach the metadata, and when the metadata could not reach other nodes.
// It sends no request, since a request is an entry, and an idle cluster must write none.
type Reach struct {
	client *Client
	// subscribedAt is when the node was last seen to have a leader's feed, or zero.
	subscribedAt time.Duration
	polledAt     time.Duration
	// outUntil is the last time at which the metadata is known to have been out of reach for peer.OutageMin.
	outUntil time.Duration
	absences map[ident.Node]absence
}

// An absence is the last time that a node was down. Its end is zero while it lasts.
type absence struct{ began, ended time.Duration }

func (r *Reach) pulse() {
	if !r.client.subscribed() {
		return
	}
	now := r.client.loop.Now()
	if r.subscribedAt != 0 && now-r.subscribedAt >= peer.OutageMin {
		r.outUntil = now
	}
	r.subscribedAt = now
}

// OutSince is peer.Mesh.OutSince for the metadata: a leader's feed, and a majority of the voters.
func (r *Reach) OutSince(t time.Duration) bool {
	if now := r.client.loop.Now(); now != r.polledAt {
		since := max(r.polledAt, now-peer.OutageMin)
		hasMajority := r.mostVoters(func(n ident.Node) bool { return !r.client.mesh.OutSince(n, since) })
		if r.polledAt = now; !hasMajority || now-r.subscribedAt >= peer.OutageMin {
			r.outUntil = now
		}
	}
	return r.outUntil > max(t, 0) || r.outUntil == r.polledAt
}

// AnsweredSince is peer.Mesh.AnsweredSince for the same.
func (r *Reach) AnsweredSince(t time.Duration) bool {
	return r.mostVoters(func(n ident.Node) bool { return r.client.mesh.AnsweredSince(n, t) }) && r.client.Connected()
}

// mostVoters asks about every voter.
func (r *Reach) mostVoters(passes func(ident.Node) bool) bool {
	cluster, votes := r.client.Cluster(), 0
	if cluster == nil {
		return false
	}
	for _, n := range cluster.Voters {
		if passes(n) {
			votes++
		}
	}
	return 2*votes > len(cluster.Voters)
}

func (r *Reach) noteNodes(nodes []meta.Node) {
	now := r.client.loop.Now()
	for _, n := range nodes {
		a, wasAbsent := r.absences[n.ID]
		isAbsent := wasAbsent && a.ended == 0
		switch {
		case n.Hidden():
			delete(r.absences, n.ID)
		case n.Down && !isAbsent:
			r.absences[n.ID] = absence{began: now}
		case !n.Down && isAbsent:
			r.absences[n.ID] = absence{a.began, now}
		}
	}
}

// Serves reports whether a run of a node is the latest that the metadata knows of, and may have clients.
func (r *Reach) Serves(id ident.Node, boot ident.Boot) bool {
	cluster := r.client.Cluster()
	if cluster == nil {
		return true
	}
	n, isKnown := cluster.Node(id)
	isGivenUp := n.Hidden() || n.Down && n.Unwanted()
	return isKnown && n.Boot <= boot && !isGivenUp
}

// Absence returns for how long a node has been down, as far as this one has seen, and whether it has been so at any time after t.
func (r *Reach) Absence(id ident.Node, t time.Duration) (downFor time.Duration, wasDown bool) {
	a, wasAbsent := r.absences[id]
	if wasAbsent && a.ended == 0 {
		return r.client.loop.Now() - a.began, true
	}
	return 0, wasAbsent && a.ended > t
}
