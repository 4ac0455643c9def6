package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/control/wreck"
	"github.com/drover-mq/drover/internal/server/admin"
)

// RecoverMetadata has the node with the peer address at look for the best copy of
// the metadata. Given consent, that copy then carries on alone.
func RecoverMetadata(ctx context.Context, at string, secret []byte, consent admin.Consent) (admin.Recovery, error) {
	r, err := call(ctx, at, secret, request{Recover: &consent})
	return r.Recovery, err
}

func (n *node) recoverMetadata(consent admin.Consent) (admin.Recovery, error) {
	cluster := n.core.Feed.Cluster()
	if cluster == nil {
		return admin.Recovery{}, errors.New("this node has never joined a cluster: ask one that has")
	}
	// Our list of voters may be out of date, so ask everybody.
	var nodes []ident.Node
	for _, node := range cluster.Nodes {
		nodes = append(nodes, node.ID)
	}
	consent.RecreateEmpty = false
	r, err := local{n}.Recover(n.alive, &meta.Queue{Group: ident.MetaGroup}, nodes, consent)
	if r.Name = meta.MetadataName; r.Survivor == "" {
		r.Missing, r.Refusal = nil, "no node that answers has a copy of it: start at least one of its voters"
	}
	return r, err
}

func (n local) Recover(ctx context.Context, q *meta.Queue, nodes []ident.Node, consent admin.Consent) (admin.Recovery, error) {
	s := n.core.Steward
	return loop.Await(ctx, n.loop, func(done func(admin.Recovery, error)) {
		s.Assess(q, nodes, func(p steward.Assessment) {
			r := recovery(p, n.core.Feed.Cluster())
			finish := func(err error) {
				if r.Recovered = err == nil; err != nil {
					r.Refusal = err.Error()
				}
				done(r, nil)
			}
			switch {
			case consent.By != "" && r.Survivor != "":
				s.Recover(p, consent.By, finish)
			case consent.By != "" && consent.RecreateEmpty:
				s.Recreate(p, consent.By, finish)
			default:
				done(r, nil)
			}
		})
	})
}

func (n local) ProceedWithout(ctx context.Context, disks []ident.Node, by string, unconfirmed *meta.User) (registrar.Survey, error) {
	return loop.Await(ctx, n.loop, func(done func(registrar.Survey, error)) {
		finish := func(s registrar.Survey) { done(s, nil) }
		switch waits := n.core.Registrar.Waits; {
		case len(disks) == 0:
			waits.Survey(finish)
		case unconfirmed != nil:
			waits.ProceedOnceConfirmed(disks, by, *unconfirmed, finish)
		default:
			waits.ProceedWithout(disks, by, finish)
		}
	})
}

func (n local) AskCopy(ctx context.Context, to ident.Node, q wreck.Question) wreck.Answer {
	// The answer is not OK if the request has ended.
	a, _ := loop.Await(ctx, n.loop, func(done func(wreck.Answer, error)) {
		n.core.Wrecks.Ask(to, q, func(a wreck.Answer) { done(a, nil) })
	})
	return a
}

func recovery(p steward.Assessment, cluster *meta.Cluster) admin.Recovery {
	r := admin.Recovery{Refusal: p.Refusal, HasMajority: p.HasMajority, AppliedMessages: p.Survivor.Messages, UnappliedEntries: p.Survivor.Unapplied}
	if r.LackingBytes = p.Survivor.LackingBytes; r.UnappliedEntries == 0 && r.LackingBytes == 0 {
		r.Messages = &p.Survivor.Messages
	}
	if p.Survivor.Replica != 0 {
		r.Survivor = cluster.NodeName(p.Survivor.Node)
	}
	if p.Survivor.AppliedMillis != 0 && r.LackingBytes == 0 {
		r.ArrivedAsOf = time.UnixMilli(p.Survivor.AppliedMillis)
	}
	for _, id := range p.Missing {
		r.Missing = append(r.Missing, cluster.NodeName(id))
	}
	slices.Sort(r.Missing)
	r.Missing = slices.Compact(r.Missing)
	return r
}
