package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// withNursery runs a test on a cluster that is large enough for each new queue to join a placement group.
func withNursery(t *testing.T, test func(*shelved)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &shelved{rig: newRig(t, seed, 9, func(c *Config) { c.PlacementGroups, c.AbsentAfter = 4, time.Hour })}
			voters, others := s.keepQueuesOff()
			s.via, s.data = voters[0], others
			for i := range 40 {
				s.declare(s.via, fmt.Sprint("old", i))
			}
			s.converge(s.via)
			s.RunFor(20 * time.Second)
			test(s)
		})
	}
}

func (s *shelved) raftStats() (sum multiraft.Stats) {
	for _, n := range s.data {
		stats := n.Raft.Stats()
		sum.Campaigns, sum.Boardings, sum.Wakes = sum.Campaigns+stats.Campaigns, sum.Boardings+stats.Boardings, sum.Wakes+stats.Wakes
	}
	return sum
}

// bear declares some queues, and returns before any of them has a copy.
func (s *shelved) bear(count int, args amqp.Table) {
	s.queues = make([]*meta.Queue, count)
	for i := range count {
		s.via.loop.Post(func() {
			s.via.Feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("new", i), Durable: true, Args: args}, func(r meta.Result, _ error) { s.queues[i] = r.Queue })
		})
	}
	if !s.RunUntil(time.Second, func() bool { return !slices.Contains(s.queues, nil) }) {
		s.Fatal("the queues were not declared")
	}
}

func (s *shelved) byID(id ident.Node) *machine {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *machine) bool { return n.Mesh.Self() == id })]
}

func (s *shelved) publishToEach() {
	for _, q := range s.queues {
		s.client(s.via, q).publish(messageOf(q))
	}
}

func TestNewQueuesAreBornAsSeats(t *testing.T) {
	withNursery(t, func(s *shelved) {
		before := s.raftStats()
		s.bear(200, amqp.Table{"x-max-length": 1})
		s.RunFor(time.Second)
		for _, q := range s.queues {
			if len(s.seatsOf(q)) != 3 {
				s.Fatalf("%s has %d seats", q.Name, len(s.seatsOf(q)))
			}
		}
		// An older queue that was alone in its placement group may board with them.
		if after := s.raftStats(); after.Campaigns != before.Campaigns || after.Wakes != before.Wakes || after.Boardings > 3*40 {
			s.Errorf("elections, boardings and wakes went from %+v to %+v", before, after)
		}
		if status := call(s.rig, s.via, s.via.Feed.Status); !status.Converged {
			s.Errorf("not converged: %v", status.Waiting)
		}
		for _, q := range s.queues { // Its limit holds from its first message on.
			s.client(s.via, q).publish(string(amqp.NewMessage("", q.Name, nil, []byte("dropped"))))
		}
		s.publishToEach()
		s.expectEach(s.queues)
	})
}

func TestABackupReadsQueuesThatWereNeverUsedAndWakesNone(t *testing.T) {
	withNursery(t, func(s *shelved) {
		s.bear(20, amqp.Table{"x-max-length": 1})
		s.RunFor(time.Second)
		wakes := s.wakes()
		for _, q := range s.queues {
			leader, one := s.seatsOf(q)[0], []ident.Group{q.Group}
			s.askBackup(leader, queuehost.BackupQuestion{Freeze: one, Frozen: 1, Hold: time.Second})
			for _, frozen := range []uint64{1, 0} {
				given := s.askBackup(leader, queuehost.BackupQuestion{Snapshots: one, Frozen: frozen}).Snapshots[0].State
				if state, err := queue.Restore(given); len(given) == 0 || err != nil || state.Stats().Ready != 0 {
					s.Fatalf("the leader of %s gives the state %q: %v", q.Name, given, err)
				}
			}
		}
		if s.wakes() != wakes {
			s.Fatalf("the backup has woken %d copies", s.wakes()-wakes)
		}
	})
}

func TestANewQueueThatIsUsedAtOnceNeedsNoElection(t *testing.T) {
	withNursery(t, func(s *shelved) {
		before := s.raftStats()
		s.bear(1, nil)
		began := s.Now()
		if s.publishToEach(); s.Now()-began > 50*time.Millisecond {
			s.Errorf("its first confirm took %v", s.Now()-began)
		}
		s.RunFor(time.Second)
		if after := s.raftStats(); after != before {
			s.Errorf("elections, boardings and wakes went from %+v to %+v", before, after)
		}
		s.expectEach(s.queues)
	})
}

func TestNewQueuesServeIfANodeFailsAsTheyAreBorn(t *testing.T) {
	for _, after := range []time.Duration{0, 100 * time.Millisecond, 200 * time.Millisecond, 201 * time.Millisecond, 300 * time.Millisecond} {
		for member := range 2 {
			t.Run(fmt.Sprint(after, "/", member), func(t *testing.T) {
				withNursery(t, func(s *shelved) {
					s.bear(40, nil)
					s.RunFor(after)
					victim := s.byID(s.queues[0].InitialMembers[member])
					s.crash(victim)
					s.RunFor(3 * time.Second)
					s.publishToEach()
					s.start(victim)
					s.converge(s.via)
					s.expectEach(s.queues)
				})
			})
		}
	}
}

func TestADrainTakesQueuesThatAreStillUnborn(t *testing.T) {
	withNursery(t, func(s *shelved) {
		s.bear(100, nil)
		leaver := s.byID(s.queues[0].InitialMembers[0])
		s.drain(s.via, leaver)
		s.RunFor(20 * time.Second)
		if leaver.Raft.Copies() > 0 {
			s.Errorf("the leaver has %d copies", leaver.Raft.Copies())
		}
		s.publishToEach()
		s.expectEach(s.queues)
	})
}

func TestQueuesWithPrioritiesIDsOrKeysSleepAndKeepTheirRules(t *testing.T) {
	message := func(body string, priority uint8, headers amqp.Table) string {
		return string(amqp.NewMessage("", "", amqp.Properties{Priority: &priority, Headers: headers}.Encode(), []byte(body)))
	}
	publishAll := func(k *client, messages []string) {
		for _, m := range messages {
			k.terms = form.TermsOf(amqp.Message(m).Header())
			k.publish(m)
		}
	}
	id, key := amqp.Table{"x-deduplication-header": "1"}, amqp.Table{"parcel": "k"}
	for name, c := range map[string]struct {
		args          amqp.Table
		before, after []string
		want          []int // among those, of what a consumer gets that settles nothing
	}{
		"priorities": {amqp.Table{"x-max-priority": 9}, []string{message("a", 1, nil), message("b", 9, nil), message("c", 5, nil)}, []string{message("d", 7, nil)}, []int{1, 3, 2, 0}},
		"IDs":        {amqp.Table{"x-message-deduplication": true}, []string{message("a", 0, id)}, []string{message("b", 0, id), message("c", 0, nil)}, []int{0, 2}},
		"keys":       {amqp.Table{"x-queue-type": "quorum", "x-group-header": "parcel"}, []string{message("a", 0, key), message("b", 0, key)}, []string{message("c", 0, nil)}, []int{0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			withNursery(t, func(s *shelved) {
				s.bear(60, c.args)
				for _, q := range s.queues {
					publishAll(s.client(s.via, q), c.before)
				}
				s.RunFor(30 * time.Second)
				s.drain(s.via, s.byID(s.queues[0].InitialMembers[0]))
				if aboard := slices.DeleteFunc(slices.Clone(s.queues), func(q *meta.Queue) bool { return len(s.seatsOf(q)) < 3 }); len(aboard) < 55 {
					s.Fatalf("%d queues are aboard", len(aboard))
				}
				all := slices.Concat(c.before, c.after)
				for _, q := range s.queues[:5] {
					k := s.client(s.via, q)
					publishAll(k, c.after)
					k.consume()
					s.RunFor(time.Second)
					var got []int
					for _, d := range k.got {
						got = append(got, slices.Index(all, string(d.Payload)))
					}
					if !slices.Equal(got, c.want) {
						s.Errorf("%s delivers messages %v", q.Name, got)
					}
				}
			})
		})
	}
}
