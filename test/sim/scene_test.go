package sim

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/server/core"
	"github.com/drover-mq/drover/test/lab/history"
)

// scene is a cluster in which a test strikes by hand. It has one queue.
type scene struct {
	*cluster
	queue *queue
	group ident.Group
}

// stage runs a script on a few seeds. Then, as after a storm, the cluster must
// come to rest with a clean history.
func stage(t *testing.T, seeds uint64, nodes, racks int, script func(scene), setUp ...func(*cluster)) {
	for seed := range seeds {
		var story io.Writer
		if *oneSeed == int64(seed) {
			story = os.Stdout
		}
		c := newCluster(seed, story)
		for _, f := range setUp {
			f(c)
		}
		err := c.play(func() {
			c.found(shape{
				nodes: nodes, racks: racks, netDelay: 500 * time.Microsecond, diskDelay: time.Millisecond,
				config: core.Config{SegmentBytes: cmp.Or(c.shape.config.SegmentBytes, 64<<10), CacheBytes: 16 << 10, CheckpointBytes: 4 << 10, FileBlocks: 32, ChunkBlocks: 8, TransferBytes: c.shape.config.TransferBytes},
			})
			c.awaitRest(time.Minute)
			q := c.declareNow("q", nil)
			c.awaitRest(time.Minute)
			script(scene{c, q, c.recordOf(q).Group})
			c.settle()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func (s scene) config() member.Config { return s.groups[s.group].config() }

// copies returns the leader's node, and then the other voters'.
func (s scene) copies() (leader *node, followers []*node) {
	leader = s.leader(s.group)
	return leader, slices.DeleteFunc(s.voters(s.group), func(n *node) bool { return n == leader })
}

// bystander returns a node that has no copy.
func (s scene) bystander() *node {
	return s.any(func(n *node) bool { return !slices.Contains(s.voters(s.group), n) })
}

// target returns the node that a move of one copy leads to, once that is planned.
func (s scene) target() *node {
	q := s.metadata.Queues.Record(s.group)
	for _, id := range q.Desired {
		if !slices.Contains(q.InitialMembers, id) {
			return s.disks[id].node
		}
	}
	return nil
}

func (s scene) isolate(nodes ...*node) (mend func()) {
	undo, mended := s.sever(nodes, s.where(func(n *node) bool { return !slices.Contains(nodes, n) })), false
	mend = func() {
		if !mended {
			mended = true
			undo()
		}
	}
	s.mends = append(s.mends, mend)
	return mend
}

// drain insists until the metadata has it.
func (s scene) drain(nodes ...*node) {
	if !s.departing(nodes[0]) {
		s.order(meta.Drain{Selection: named(nodes...)})
		s.After(time.Second, func() { s.drain(nodes...) })
	}
}

func (s scene) awaitDrained(n *node, limit time.Duration) {
	s.await(n.name+" is drained", limit, func() bool {
		m, _ := s.record(n)
		return m.State == meta.Drained
	})
}

// traffic starts a publisher and a consumer.
func (s scene) traffic() {
	p := s.newPublisher(s.queue)
	p.gapMax = 100 * time.Millisecond
	p.start()
	o := s.newConsumer(s.queue)
	o.workMax = time.Millisecond
	o.start()
	s.pass(300 * time.Millisecond)
}

// send starts publishing messages through a node, and returns how many of them are confirmed.
func (s scene) send(q *queue, through *node, count int) (confirmed func() int) {
	first := len(q.Publishes)
	p := &publisher{c: s.cluster, key: q.Name, queues: []*queue{q}, stopped: true, suits: func(n *node) bool { return n == through }}
	s.publishers = append(s.publishers, p) // So that the scene does not end before they are answered.
	p.connect()
	for range count {
		p.publish()
	}
	return func() (n int) {
		for _, publish := range q.Publishes[first : first+count] {
			if publish.Outcome == history.Confirmed {
				n++
			}
		}
		return n
	}
}

func (s scene) confirm(q *queue, through *node, count int, limit time.Duration) {
	confirmed := s.send(q, through, count)
	s.await(fmt.Sprintf("%s confirms %d messages", through.name, count), limit, func() bool { return confirmed() == count })
}

// at runs f within the first event of the queue's group for which now holds, and
// returns when that has happened.
func (s scene) at(what string, now func(event string) bool, f func()) {
	s.onEvent = func(g ident.Group, event string) {
		if g == s.group && now(event) {
			s.onEvent = nil
			f()
		}
	}
	s.await(what, time.Minute, func() bool { return s.onEvent == nil })
}

func (s scene) expect(holds bool, format string, args ...any) {
	if !holds {
		s.failf(format, args...)
		panic(errAborted)
	}
}
