package admintest

import (
	"cmp"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/queue"
)

// This file makes Cluster an ask.Feed.

func answer[T any](c *Cluster, done func(T, error), f func() (T, error)) {
	done(locked(c, f)) // It may ask again.
}

func locked[T any](c *Cluster, f func() (T, error)) (none T, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.faults.Leaderless {
		return none, meta.Errorf(meta.Unavailable, "the metadata has no leader")
	}
	return f()
}

func (c *Cluster) Cluster() *meta.Cluster {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.faults.Unjoined {
		return nil
	}
	if c.faults.Restarted {
		return &meta.Cluster{ID: 1, Access: new(meta.Access)}
	}
	return &meta.Cluster{ID: cmp.Or(c.faults.Cluster, 1), Nodes: slices.Clone(c.state.Nodes.All()), Voters: []ident.Node{1, 2, 3}, Leader: 1, Access: c.state.Access(),
		Moves: c.state.Moves, Upgrade: c.state.Upgrade, Rivals: c.faults.Rivals}
}

func (c *Cluster) DoIf(cmd meta.Command, _ func() error, done func(meta.Result, error)) {
	c.Do(cmd, done)
}

func (c *Cluster) Do(cmd meta.Command, done func(meta.Result, error)) {
	answer(c, done, func() (meta.Result, error) {
		first := []ident.Node{1, 2, 3}
		switch given := cmd.(type) { // A controller would choose the initialMembers.
		case meta.DeclareQueue:
			given.InitialMembers = first
			cmd = given
		case meta.Forestall:
			if c.faults.Overtakes != nil {
				c.must(c.faults.Overtakes(given))
			}
		case meta.DeleteExchange:
			for _, earlier := range c.faults.BeforeDeleteExchange {
				c.must(earlier)
			}
			c.faults.BeforeDeleteExchange = nil
		case meta.CommitImport:
			if c.faults.LosesCommits {
				return meta.Result{}, meta.Errorf(meta.Unavailable, "the metadata has no leader")
			}
		case meta.Import:
			for _, q := range given.Definitions.Queues {
				q.InitialMembers = first
			}
		}
		result, err := c.apply(cmd)
		departing := slices.DeleteFunc(slices.Clone(c.state.Nodes.All()), func(n meta.Node) bool { return !n.Departing() })
		c.must(meta.Place{Placements: c.plan(departing)})
		if _, commits := cmd.(meta.CommitImport); commits && c.faults.Lagging {
			return meta.Result{}, meta.Errorf(meta.Incomplete, "the change is saved")
		}
		return result, err
	})
}

// voters are the old members until a move has settled.
func voters(q *meta.Queue) []ident.Node {
	if q.Settled != q.Generation {
		return q.InitialMembers
	}
	return q.Desired
}

func (c *Cluster) names(ids []ident.Node) (names []string) {
	for _, id := range ids {
		n, _ := c.state.Nodes.Get(id)
		names = append(names, n.Name)
	}
	return names
}

// absent returns a queue's voters that are down, or would be with those stopped.
func (c *Cluster) absent(q *meta.Queue, stopped []meta.Node) []ident.Node {
	return slices.DeleteFunc(slices.Clone(voters(q)), func(id ident.Node) bool {
		n, _ := c.state.Nodes.Get(id)
		return !n.Down && !slices.Contains(stopped, n)
	})
}

func (c *Cluster) hasMajority(q *meta.Queue, stopped []meta.Node) bool {
	return 2*len(c.absent(q, stopped)) < len(voters(q))
}

func (c *Cluster) blocked(stopped []meta.Node) (blocked []meta.Blocked) {
	for _, q := range c.state.Queues.Records()[1:] {
		if !c.hasMajority(q, stopped) {
			blocked = append(blocked, meta.Blocked{VHost: q.VHost, Queue: q.Name, Nodes: c.names(c.absent(q, stopped)),
				Reason: "a majority of the copies is unreachable", Remedy: "Bring back a node that holds a copy."})
		}
	}
	return blocked
}

func (c *Cluster) Status(done func(*meta.Status, error)) {
	answer(c, done, func() (*meta.Status, error) {
		s := &meta.Status{Converged: true, MetadataLeader: "n1", ClusterName: c.state.ClusterName(), Blocked: c.blocked(nil), ConfirmP99Millis: 3 + float64(c.moved%7)/4}
		copies := map[ident.Node]int{}
		for _, q := range c.state.Queues.Records()[1:] {
			for _, id := range voters(q) {
				copies[id]++
			}
			if s.Queues++; q.Settled != q.Generation {
				s.Moves.Pending++
			}
		}
		s.BlockedTotal, s.Totals.Ready = len(s.Blocked), int64(5*s.Queues)
		warnings := health.NewMonitor("", nil)
		warnings.Set(health.QueuesUnavailable, s.BlockedTotal > 0, "queues that have no leader, so that their clients wait: %d", s.BlockedTotal)
		s.AddWarnings(warnings.Warnings())
		s.Moves.Total, s.Moves.BytesLeft = s.Moves.Pending+c.moved, int64(s.Moves.Pending)*QueueBytes
		s.Moves.Paused, s.Moves.BytesPerSecond = c.state.Moves.MovesPaused, c.state.Moves.MoveBytesPerSecond
		s.Moves.Pace, s.Version.Active = c.state.Moves.MovePace.String(), c.state.Upgrade.Active
		for _, n := range c.state.Nodes.All() {
			if desired, leaving := c.state.Queues.Load(n.ID); !n.Hidden() {
				s.Nodes = append(s.Nodes, meta.NodeStatus{Name: n.Name, Zone: n.Zone, Rack: n.Rack, Live: !n.Down, State: n.State.String(),
					MetadataVoter: n.ID == 1, Maintenance: n.Maintenance, Desired: desired, Leaving: leaving, NotErased: c.faults.Unerased && n.State == meta.Drained,
					Copies: copies[n.ID], Leaders: copies[n.ID] / 3, Bytes: int64(copies[n.ID]) * QueueBytes})
			}
			s.Converged = s.Converged && n.State != meta.Draining
		}
		return s, nil
	})
}

func (c *Cluster) describe(q *meta.Queue) meta.QueueStatus {
	s := meta.QueueStatus{VHost: q.VHost, Name: q.Name, Desired: c.names(q.Desired), Voters: c.names(voters(q)), State: "settled",
		Bytes: QueueBytes, PublishRate: 2.5, TallyRates: meta.TallyRates{Growth: 2.5}, Stats: queue.Stats{Ready: 5, Unacked: 2, Consumers: 1}, Record: q, Members: q.Holders(),
		Policies: c.state.VHosts.PolicySets().Apply(q)}
	lists, isRecovered := c.unheard[q.Group]
	switch s.Leader = s.Voters[0]; {
	case !c.hasMajority(q, nil) && (!isRecovered || lists > 0):
		s.State, s.Reason, s.Leader = "blocked", reconcile.NoMajority.String(), ""
	case q.Settled != q.Generation:
		s.State = "moving"
	case len(c.absent(q, nil)) > 0:
		s.State = "degraded"
	}
	if c.faults.Uncounted {
		s.Bytes, s.PublishRate, s.TallyRates, s.Stats, s.Uncounted = 0, 0, meta.TallyRates{}, queue.Stats{}, true
	}
	if s.MayHaveStrayed = c.faults.Rewound; c.faults.Electing {
		s.State, s.Reason, s.Leader = "pending", "", ""
	}
	if c.faults.OldDisks {
		s.State, s.Reason, s.Leader = "blocked", reconcile.OldDisks.String(), ""
	}
	return s
}

func (c *Cluster) Queues(query meta.QueueQuery, done func(*meta.QueueList, error)) {
	answer(c, done, func() (*meta.QueueList, error) {
		for g := range c.unheard {
			c.unheard[g]--
		}
		list := new(meta.QueueList)
		for _, q := range c.state.Queues.Records()[1:] {
			if query.VHost != "" && q.VHost != query.VHost || !strings.Contains(q.Name, query.Search) ||
				query.Troubled && c.describe(q).State == "settled" || query.PassesOn && !q.Settings.DeadLetter {
				continue
			}
			if len(query.VHosts) == 0 || slices.Contains(query.VHosts, q.VHost) {
				list.Queues = append(list.Queues, c.describe(q))
			}
		}
		if query.Sums {
			sums, total := meta.SumQueues(slices.Values(list.Queues), meta.RankOf)
			return &meta.QueueList{Total: total, Sums: sums}, nil
		}
		list.Total, list.Queues = len(list.Queues), query.PageOf(list.Queues).Queues
		return list, nil
	})
}

func (c *Cluster) Queue(vhost, name string, done func(*meta.QueueStatus, error)) {
	answer(c, done, func() (*meta.QueueStatus, error) {
		if q := c.state.Queues.Lookup(meta.Name{VHost: vhost, Name: name}); q != nil {
			return new(c.describe(q)), nil
		}
		return nil, meta.NoQueue(meta.Name{VHost: vhost, Name: name})
	})
}

func (c *Cluster) PreviewDrain(d meta.Drain, done func(*meta.Preview, error)) {
	answer(c, done, func() (*meta.Preview, error) {
		leaving, err := c.state.CheckDrain(d.Selection)
		if err != nil {
			return nil, err
		}
		p, change := &meta.Preview{Blocked: c.blocked(nil)}, map[ident.Node]int{}
		p.Fits, p.MissingBytes, p.SharedRacksTotal = c.faults.MissingBytes == 0, c.faults.MissingBytes, c.faults.SharingRacks
		p.Begun = !slices.ContainsFunc(leaving, func(n meta.Node) bool { return n.State == meta.Active })
		for _, placed := range c.plan(leaving) {
			for i, old := range c.state.Queues.Record(placed.Group).Desired {
				if old != placed.Desired[i] {
					change[old]--
					change[placed.Desired[i]]++
					p.Copies, p.Bytes = p.Copies+1, p.Bytes+QueueBytes
				}
			}
			p.Queues++
		}
		for _, n := range c.state.Nodes.All() {
			before, _ := c.state.Queues.Load(n.ID)
			p.Nodes = append(p.Nodes, meta.NodePreview{Name: n.Name, Zone: n.Zone, Rack: n.Rack, Before: before, After: before + change[n.ID]})
		}
		for _, n := range leaving {
			p.Draining = append(p.Draining, n.Name)
		}
		return p, nil
	})
}

func (c *Cluster) SafeToStop(q meta.StopQuestion, done func(*meta.StopVerdict, error)) {
	sel := q.Selection
	answer(c, done, func() (*meta.StopVerdict, error) {
		stopped, err := c.state.Nodes.Select(sel)
		if err != nil {
			return nil, err
		}
		blocked := c.blocked(stopped)
		return &meta.StopVerdict{Safe: len(blocked) == 0, Nodes: sel.Nodes, Queues: blocked, QueuesTotal: len(blocked)}, nil
	})
}

func (c *Cluster) Definitions(whole bool, done func(*meta.Definitions, error)) {
	answer(c, done, func() (*meta.Definitions, error) { return c.state.Definitions(whole), nil })
}

func (c *Cluster) Routing(q meta.RoutingQuery, done func(*meta.RoutingPart, error)) {
	answer(c, done, func() (*meta.RoutingPart, error) { return new(c.state.Routing(q)), nil })
}

func (c *Cluster) Retained(q meta.RetainedQuery, done func(*meta.RetainedPage, error)) {
	answer(c, done, func() (*meta.RetainedPage, error) { return new(q.Answer(c.state)), nil })
}

func (c *Cluster) Audit(done func([]meta.AuditEntry, error)) {
	answer(c, done, func() ([]meta.AuditEntry, error) {
		bySetup := func(e meta.AuditEntry) bool { return e.By == "" }
		return slices.DeleteFunc(c.state.Audit.All(), bySetup), nil
	})
}

// Drains implements ask.Feed.
func (c *Cluster) Drains(done func([]meta.DrainRecord, error)) {
	answer(c, done, func() ([]meta.DrainRecord, error) { return c.state.Drains.All(), nil })
}
