package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// dropScene floods a queue that keeps five messages.
type dropScene struct {
	*rig
	queue     *meta.Queue
	publisher *client
	// books are those of every run of every node.
	books     []*traffic.Book
	isStopped bool
}

func newDropScene(r *rig, args amqp.Table) *dropScene {
	args["x-max-length"] = int32(5)
	s := &dropScene{rig: r, queue: r.do(r.nodes[0], meta.DeclareQueue{VHost: "/", Name: "short", Durable: true, Args: args}).Queue}
	r.converge(r.nodes[0])
	_, others := r.holders(s.queue.Group)
	s.publisher = r.client(others[0], s.queue)
	for _, n := range r.nodes {
		s.books = append(s.books, n.Traffic)
	}
	var send func()
	send = func() {
		if !s.isStopped {
			s.publisher.queue.Publish(amqp.NewMessage("", "short", nil, []byte("m")), 1, queue.Terms{}, s.publisher, 0)
			s.publisher.node.loop.After(2*time.Millisecond, send)
		}
	}
	s.publisher.node.loop.Post(send)
	r.RunFor(time.Second)
	return s
}

func (s *dropScene) leader() (leader *machine) {
	s.await("a leader", func() bool {
		with, _ := s.holders(s.queue.Group)
		i := slices.IndexFunc(with, func(n *machine) bool { r := n.Raft.Replica(s.queue.Group); return r != nil && r.Leading() })
		if i >= 0 {
			leader = with[i]
		}
		return i >= 0
	})
	return leader
}

// tally ends the flood. It returns what the queue has dropped, what the nodes have counted of that, and whether any says that it may have missed some.
func (s *dropScene) tally(why traffic.Reason, fate traffic.Fate) (dropped, counted uint64, isDoubted bool) {
	s.isStopped = true
	s.RunFor(4 * time.Second)
	stats, _ := s.leader().Queues.Stats(s.queue.Group)
	for _, b := range s.books {
		counted += b.Totals().Exits[why][fate]
		isDoubted = isDoubted || slices.ContainsFunc(b.Answer(traffic.Query{}).Exits, func(x traffic.Exit) bool { return x.Reason == traffic.Uncounted })
	}
	return stats.Published - uint64(stats.Ready), counted, isDoubted
}

func TestDropsAreCountedOnceThroughMovesAndAFollowersRestart(t *testing.T) {
	eachSeed(t, 6, func(r *rig) {
		s := newDropScene(r, amqp.Table{})
		with, _ := r.holders(s.queue.Group)
		follower := except(with, s.leader())[0]
		r.crash(follower)
		r.start(follower)
		s.books = append(s.books, follower.Traffic)
		r.converge(s.publisher.node)
		r.drain(s.publisher.node, s.leader())
		if dropped, counted, isDoubted := s.tally(traffic.MaxLen, traffic.Dropped); counted != dropped || dropped < 500 || isDoubted {
			r.Errorf("%d of %d drops were counted; in doubt: %t", counted, dropped, isDoubted)
		}
	})
}

func TestCountsThatAnElectionMayHaveCutShortSaySo(t *testing.T) {
	for why, args := range map[traffic.Reason]func() amqp.Table{
		traffic.MaxLen:            func() amqp.Table { return amqp.Table{} },
		traffic.NoDeadLetterRoute: func() amqp.Table { return amqp.Table{"x-dead-letter-exchange": "amq.fanout"} },
	} {
		t.Run(why.String(), func(t *testing.T) {
			eachSeed(t, 5, func(r *rig) {
				s := newDropScene(r, args())
				for round := range 3 {
					old := s.leader()
					old.cut = true
					r.RunFor(4 * time.Second)
					if round == 2 {
						r.do(s.publisher.node, meta.Drain{Selection: meta.Selection{Nodes: []string{old.name}}})
						r.RunFor(4 * time.Second)
					}
					old.cut = false
					r.converge(s.publisher.node)
				}
				if dropped, counted, isDoubted := s.tally(why, traffic.Dropped); counted > dropped || counted < dropped && !isDoubted || counted+20 < dropped {
					r.Errorf("%d of %d drops were counted; in doubt: %t", counted, dropped, isDoubted)
				}
			})
		})
	}
}

func TestTheRecordOfADrainOutlastsItsLeaderAndABlackout(t *testing.T) {
	eachSeed(t, 6, func(r *rig) {
		s := newDropScene(r, amqp.Table{})
		via, leaver := s.publisher.node, s.leader()
		r.RunFor(3 * time.Second)
		r.do(via, meta.SetMoves{Paused: new(true)})
		r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.name}}})
		r.RunFor(20 * time.Second)
		old := r.metadataLeader()
		old.cut = true
		r.RunFor(5 * time.Second)
		old.cut = false
		r.do(via, meta.SetMoves{Paused: new(false)})
		r.converge(via)
		r.RunFor(5 * time.Second)
		s.isStopped = true
		r.crash(r.nodes...)
		r.start(r.nodes...)
		r.converge(via)

		records := call(r, via, via.Feed.Drains)
		if len(records) != 1 {
			r.Fatalf("the records are %+v", records)
		}
		d, waited := records[0], map[string]int64{}
		for _, w := range d.Waits {
			waited[w.For], waited[""] = w.Millis, waited[""]+w.Millis
		}
		isWhole := d.Kind == meta.KindDrain && d.State == meta.DrainDone && d.IsFinal && !d.IsPartial && slices.Equal(d.Nodes, []string{leaver.name})
		hasFigures := d.Copies == 1 && d.CopiesLeft == 0 && d.Bytes > 0 && d.UsualP99Before > 0 && d.WorstP99 > 0 && len(d.Samples) > 20 && len(d.Samples) <= 120
		hasTimes := d.Millis >= 25_000 && waited[""] == d.Millis && waited["`drover moves resume`"] > 15_000 && waited["a new leader of the metadata"] > 0
		if !isWhole || !hasFigures || !hasTimes {
			r.Errorf("the record is %+v", d)
		}
	})
}

func TestARepairIsForecastAndRecorded(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		r.converge(r.nodes[0])
		with, without := r.holders(q.Group)
		dead, via := except(with, r.metadataLeader())[0], without[0]
		r.crash(dead)
		r.RunFor(10 * time.Second)
		nodes := call(r, via, via.Feed.Status).Nodes
		forecast := nodes[slices.IndexFunc(nodes, func(n meta.NodeStatus) bool { return n.Name == dead.name })].RepairInSeconds
		if forecast == nil {
			r.Fatal("nothing says when the repair starts")
		}
		dueMillis := via.loop.Wall().UnixMilli() + 1000*int64(*forecast)
		r.RunFor(40 * time.Second)
		records := call(r, via, via.Feed.Drains)
		if len(records) != 1 || records[0].Kind != meta.KindRepair || records[0].State != meta.DrainDone || records[0].Copies != 1 {
			r.Fatalf("the records are %+v", records)
		}
		if late := records[0].BeganUnixMillis - dueMillis; late < -1500 || late > 1500 {
			r.Errorf("the repair began %d ms after its forecast", late)
		}
	}, func(c *Config) { c.RepairAfter = 30 * time.Second })
}
