package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/rig"
)

// servedWithin bounds every confirm during a partial partition.
const servedWithin = 2 * time.Second

// period is a stretch of the record.
type period struct{ from, to history.Time }

// partial breaks links, but leaves one node, the bridge, with all of its own. So every
// node can still reach every other, and no client may notice more than a short wait.
func (r *run) partial(ctx context.Context) error {
	leader := r.status(ctx).MetadataLeader
	nodes := r.pick(r.active(), len(r.active()))
	if nodes[0].Name == leader {
		slices.Reverse(nodes)
	}
	bridge, nodes := nodes[0], nodes[1:]
	leaders := r.Where(func(n *cluster.Node) bool { return n.Name == leader })
	half := len(nodes) / 2
	sides := [][2][]*cluster.Node{
		{nodes[:1], nodes[1:2]},
		{nodes[:1], leaders},
		{nodes[:1], nodes[1 : 1+half]},
		{nodes[:1], nodes[1:]},
		{leaders, nodes[:half]},
		{nodes[:half], nodes[half:]},
	}
	cut := sides[r.random.IntN(len(sides))]
	restart := r.random.IntN(3) == 0
	var err error
	if restart {
		err = r.kill(nodes[:1])
	}

	way := r.random.IntN(4)
	r.Notef("cut %s %s %s, leaving %s as a bridge", list(cut[0]), []string{"->", "<-", "<->", "<->"}[way], list(cut[1]), bridge.Name)
	if way != 1 {
		r.Cut(cut[0], cut[1])
	}
	if way != 0 {
		r.Cut(cut[1], cut[0])
	}
	if restart {
		r.Notef("restart %s behind the cut", nodes[0].Name)
		err = errors.Join(err, r.Revive(nodes[0]), r.awaitReady(ctx, nodes[0]))
	}
	from := r.Engine.Now()
	r.undo = append(r.undo, func() error {
		r.served = append(r.served, period{from, r.Engine.Now() + servedWithin}) // The way back counts too.
		return nil
	})
	return err
}

// awaitReady gives a node servedWithin, from when it first answers, to become ready.
func (r *run) awaitReady(ctx context.Context, n *cluster.Node) error {
	for began, answeredAt := time.Now(), time.Now(); n.API().Ready(ctx) != nil; {
		if n.API().Healthy(ctx) != nil && time.Since(began) < rig.Patience {
			answeredAt = time.Now()
		}
		if time.Since(answeredAt) > servedWithin {
			r.Report.Violate(history.Violationf(history.Unserved, n.Name, "not ready %v after its start", servedWithin))
			return nil
		}
		if err := rig.Sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// judgeService reports, for each queue, the first publish of the served periods that was nacked or late.
func (r *run) judgeService() {
	if len(r.served) == 0 {
		return
	}
	var slowest time.Duration
	for record := range r.Engine.Histories() {
		for id, p := range record.Publishes {
			timed := slices.ContainsFunc(r.served, func(s period) bool { return s.from <= p.Sent && p.Sent < s.to })
			answered := p.Outcome == history.Confirmed || p.Outcome == history.Nacked // or else its connection was closed
			if !timed || !answered {
				continue
			}
			took := p.Answered - p.Sent
			slowest = max(slowest, took)
			if p.Outcome == history.Nacked || took > servedWithin {
				r.Report.Violate(history.Violationf(history.Unserved, record.Name, "message %d, sent at %v through %s, was answered after %v; nacked: %v",
					id, p.Sent, record.Channels[p.Channel].Node, took, p.Outcome == history.Nacked))
				break
			}
		}
	}
	r.Notef("the slowest answer during a partial partition took %v", slowest.Round(time.Millisecond))
}
