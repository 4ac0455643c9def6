package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// withGroups runs a test on clusters of ten nodes, whose queues share placement groups. Each queue holds its own name.
func withGroups(t *testing.T, test func(r *rig, via *machine)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed, 10, func(c *Config) { c.PlacementGroups, c.AbsentAfter = 4, time.Hour })
			_, others := r.holders(ident.MetaGroup)
			r.declareFilled(others[0], "q", 60)
			r.RunFor(3 * time.Second)
			if groups := r.placements(others[0]); groups > 25 {
				r.Fatalf("60 queues have %d placements", groups)
			}
			test(r, others[0])
		})
	}
}

func (r *rig) declareFilled(via *machine, prefix string, count int) {
	for i := range count {
		q := r.declare(via, fmt.Sprint(prefix, i))
		r.client(via, q).publish(q.Name)
	}
}

func (r *rig) listQueues(via *machine) []meta.QueueStatus {
	return call(r, via, func(done func(*meta.QueueList, error)) { via.Feed.Queues(meta.QueueQuery{}, done) }).Queues
}

func (r *rig) placements(via *machine) int {
	distinct := map[ident.Group]bool{}
	for _, q := range r.listQueues(via) {
		distinct[q.Record.PlacedAs()] = true
	}
	return len(distinct)
}

// expectFilled requires so many queues, each with its message, and with copies on its desired nodes alone.
func (r *rig) expectFilled(via *machine, count int) {
	clients := map[string]*client{}
	for _, q := range r.listQueues(via) {
		holders, _ := r.holders(q.Record.Group)
		if len(holders) != 3 || slices.ContainsFunc(holders, func(n *machine) bool { return !slices.Contains(q.Desired, n.name) }) {
			r.Fatalf("%s has %d copies, and is wanted on %v", q.Name, len(holders), q.Desired)
		}
		clients[q.Name] = r.client(via, q.Record)
		clients[q.Name].consume()
	}
	r.RunFor(3 * time.Second)
	for name, c := range clients {
		if !slices.Equal(c.bodies, []string{name}) {
			r.Errorf("%s delivered %q", name, c.bodies)
		}
	}
	if len(clients) != count {
		r.Errorf("there are %d queues, want %d", len(clients), count)
	}
}

func (r *rig) leaderOfMetadata() *machine {
	voters, _ := r.holders(ident.MetaGroup)
	return voters[slices.IndexFunc(voters, func(n *machine) bool { return n.Raft.Replica(ident.MetaGroup).Leading() })]
}

func TestADrainOfGroupsOutlastsTheMetadataLeader(t *testing.T) {
	withGroups(t, func(r *rig, via *machine) {
		_, others := r.holders(ident.MetaGroup)
		leaver, leader := others[1], r.leaderOfMetadata()
		copies := leaver.Raft.Copies()
		r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.name}}})
		r.RunUntil(time.Minute, func() bool { return leaver.Raft.Copies() < copies })
		r.crash(leader)
		r.RunFor(3 * time.Second)
		r.drain(via, leaver, leader)
		r.expectFilled(via, 60)
	})
}

// The lost entries have moved groups, and added members to them.
func TestGroupsFormAgainAfterTheMetadataIsRecovered(t *testing.T) {
	withGroups(t, func(r *rig, via *machine) {
		voters, others := r.holders(ident.MetaGroup)
		survivor, lost := voters[0], voters[1:]
		r.isolate(survivor)
		r.declareFilled(via, "forgotten", 10)
		r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{others[1].name}}})
		r.await("the moves", func() bool { return len(others[1].Raft.Replicas()) == 0 })
		r.RunFor(2 * time.Second)
		r.stop(lost...)
		survivor.cut = false
		r.RunFor(5 * time.Second)
		r.recover(via, r.assess(via, ident.MetaGroup, r.nodes))
		r.start(lost...)
		r.converge(via)
		r.expectFilled(via, 70)
		r.RunFor(5 * time.Second)
		if slices.ContainsFunc(r.listQueues(via), func(q meta.QueueStatus) bool { return !q.Record.IsGrouped() }) {
			r.Error("some queues have not joined a group again")
		}
	})
}

// The disk has copies of queues that have moved or been deleted since, and lacks those of new members.
func TestAnOldDiskCatchesUpWithItsGroups(t *testing.T) {
	withGroups(t, func(r *rig, via *machine) {
		_, others := r.holders(ident.MetaGroup)
		n := others[1]
		backup := n.disk.Clone()
		r.drain(via, others[2])
		r.declareFilled(via, "late", 20)
		for _, q := range r.listQueues(via)[15:45] {
			r.do(via, meta.DeleteQueue{Group: q.Record.Group})
		}
		r.crash(n)
		n.disk = backup
		r.start(n)
		r.RunFor(10 * time.Second)
		r.converge(via)
		r.expectFilled(via, 50)
	})
}

func TestANewLeaderKnowsThatAnUnheardMemberLacksAPolicy(t *testing.T) {
	withGroups(t, func(r *rig, via *machine) {
		leader := r.leaderOfMetadata()
		var stopped []*machine
		for _, q := range r.listQueues(via) {
			holders, _ := r.holders(q.Record.Group)
			voters := slices.DeleteFunc(slices.Clone(holders), func(n *machine) bool { return n.Raft.Replica(ident.MetaGroup) == nil })
			if len(voters) < 2 && !slices.Contains(holders, via) && !slices.Contains(holders, leader) {
				stopped = holders
			}
		}
		r.stop(stopped...)
		put := meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "p", Pattern: "q", Definition: amqp.Table{"max-length": int64(9)}}}
		for range 2 {
			err := call(r, via, func(done func(error, error)) { via.Feed.Do(put, func(_ meta.Result, err error) { done(err, nil) }) })
			if meta.KindOf(err) != meta.Incomplete {
				r.Fatalf("with %d nodes stopped, the answer is %v", len(stopped), err)
			}
			leader = r.leaderOfMetadata()
			r.stop(leader)
			r.start(leader)
		}
		r.start(stopped...)
		r.converge(via)
		r.do(via, put)
	})
}
