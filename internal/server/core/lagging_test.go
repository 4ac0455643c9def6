package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/test/known"
)

// laggard is a cluster of five, in which one node serves clients and may lag. The links of the other nodes show nothing of that.
type laggard struct {
	*rig
	leader, slow, leaver *machine
}

func newLaggard(t *testing.T, usual time.Duration) *laggard {
	r := newRig(t, 1, 5, withoutShelves)
	leader := r.metadataLeader()
	others := except(r.nodes, leader)
	for i := range 900 {
		r.declare(leader, fmt.Sprint("idle", i))
	}
	r.net.Delay = func(_, _ string) time.Duration { return 10 * ms }
	others[0].loop.FeignedLag = usual
	r.newStopwatch(others[:1])
	return &laggard{r, leader, others[0], others[1]}
}

// drain returns how many moves the busiest leader usually ran that the slow node took part in, and the most that any ran without it.
// Meanwhile that node's lag follows the number of its moves.
func (l *laggard) drain(lag func(moves int) time.Duration) (usualWith, mostWithout int) {
	l.slow.loop.FeignedLag = lag(0)
	l.RunFor(time.Second)
	l.do(l.leader, meta.Drain{Selection: meta.Selection{Nodes: []string{l.leaver.name}}})
	isSlow := func(m member.Member) bool { return m.Node == l.slow.Mesh.Self() }
	var counts []int
	l.every(50*ms, func() {
		most, all := 0, 0
		for _, n := range l.nodes {
			with := 0
			for _, g := range n.Raft.Replicas() {
				if members := g.Config().Members; g.Leading() && len(members) > 3 && slices.ContainsFunc(members, isSlow) {
					with++
				}
			}
			most, all, mostWithout = max(most, with), all+with, max(mostWithout, n.Steward.Stats().Running-with)
		}
		counts, l.slow.loop.FeignedLag = append(counts, most), lag(all)
	})
	l.await("the drain", l.leaver.bare)
	slices.Sort(counts)
	return counts[len(counts)/2], mostWithout
}

func TestMovesYieldToANodeThatLagsAndTheDrainStillEnds(t *testing.T) {
	for _, lag := range []time.Duration{0, 150 * ms, 600 * ms} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			t.Parallel()
			with, without := newLaggard(t, 0).drain(func(int) time.Duration { return lag })
			if (with <= 3) != (lag > 0) || without <= 10 {
				t.Errorf("a node led %d moves at once with the one that lags, and %d without it", with, without)
			}
		})
	}
}

func TestMovesYieldToANodeThatLaggedFarBeforeTheDrain(t *testing.T) {
	known.Bug(t, "drain-waits-for-a-starved-member", `a node led \d+ moves at once with the one that lags`)
	for _, lag := range []time.Duration{150 * ms, 600 * ms} {
		l := newLaggard(t, 0)
		l.slow.loop.FeignedLag = lag
		l.RunFor(2 * time.Second)
		if with, _ := l.drain(func(int) time.Duration { return lag }); with > 3 {
			t.Errorf("a node led %d moves at once with the one that lags by %v", with, lag)
		}
	}
}

func TestMovesDoNotYieldToLagThatTheyDoNotCause(t *testing.T) {
	t.Parallel()
	if with, _ := newLaggard(t, 60*ms).drain(func(int) time.Duration { return 60 * ms }); with <= 6 {
		t.Errorf("a node led %d moves at once with the one that lags", with)
	}
}

func TestMovesAddLittleToTheLagOfANodeThatIsShortOfCPU(t *testing.T) {
	t.Parallel()
	var worst time.Duration
	with, _ := newLaggard(t, 60*ms).drain(func(moves int) time.Duration {
		lag := 60*ms + time.Duration(moves)*15*ms
		worst = max(worst, lag)
		return lag
	})
	if worst > 800*ms || with > 3 {
		t.Errorf("it lagged by %v, and a node usually led %d of its moves at once", worst, with)
	}
}

// capLinksTo lets each connection to some nodes carry only so many bytes a second.
func (r *rig) capLinksTo(bytesPerSecond int, nodes ...*machine) {
	r.net.Rate = func(_, to string) int {
		if slices.ContainsFunc(nodes, func(n *machine) bool { return n.name == to }) {
			return bytesPerSecond
		}
		return 0
	}
}

// keepSending has a client send a message in each period.
func (c *client) keepSending(bytes int, period time.Duration) {
	body := strings.Repeat("x", bytes)
	c.r.every(period, func() { c.send(body) })
}

// publishPastLaggingFollowers caps the links to some of a busy queue's followers, on disks that are far from full.
func publishPastLaggingFollowers(t *testing.T, lagging int) (*rig, *client, *meta.Queue) {
	r := newRig(t, 1, 3)
	for _, n := range r.nodes {
		n.disk.SetCapacity(64 << 20)
		other, err := n.disk.Create("another program's") // It leaves less than half, so that the windows are small.
		r.must(err)
		r.must(other.Allocate(33 << 20))
	}
	q := r.declare(r.nodes[0], "q")
	r.converge(r.nodes[0])
	leader := r.leaderOf(q.Group)
	r.capLinksTo(64<<10, except(r.nodes, leader)[:lagging]...)
	c := r.client(leader, q)
	c.keepSending(8<<10, 20*ms)
	return r, c, q
}

func TestAFollowerThatLagsHoldsUpNoPublisher(t *testing.T) {
	r, c, _ := publishPastLaggingFollowers(t, 1)
	if r.RunUntil(10*time.Second, func() bool { return c.sent-len(c.fates) > 15 }) {
		t.Fatalf("%d publishes wait for a follower that their majority does not need", c.sent-len(c.fates))
	}
}

func TestAMajorityThatLagsIsNotCalledLowOnDisk(t *testing.T) {
	r, c, q := publishPastLaggingFollowers(t, 2)
	refusals := map[string]int{}
	for range 100 {
		r.RunFor(100 * ms)
		refusals[disks{c.node.Core}.Refusal(q.Group, c.node.Raft.Replica(q.Group).Config(), room.Request{AheadBytes: 16 << 10})]++
	}
	if refusals[protocol.CopiesLag] == 0 || refusals[protocol.CopiesLag]+refusals[""] < 100 {
		t.Errorf("publishes were held back for these reasons: %v", refusals)
	}
}

// busyCluster has 30 queues, which get 1 MB a second through the first two nodes, and a few small messages through each of the others.
func busyCluster(t *testing.T, seed uint64) *rig {
	r := newRig(t, seed, 5)
	for i := range 30 {
		q := r.declare(r.nodes[0], fmt.Sprint("q", i))
		r.client(r.nodes[i%2], q).keepSending(4<<10, 120*ms)
		r.client(r.nodes[2+i%3], q).keepSending(10, 500*ms)
	}
	r.RunFor(5 * time.Second)
	return r
}

func (r *rig) tooSick() (names []string) {
	for _, n := range r.nodes {
		if n.TooSick() {
			names = append(names, n.name)
		}
	}
	return names
}

func TestANodeThatKeepsItsClientsWaitingLetsThemGoOnce(t *testing.T) {
	for name, strike := range map[string]func(*rig, *machine){
		"a full link":       func(r *rig, n *machine) { r.capLinksTo(32<<10, n) },
		"a starved process": func(r *rig, n *machine) { stutter(r, n, rhythm{1900 * ms, 2 * time.Second}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := busyCluster(t, 1)
			sick := r.nodes[4]
			if strike(r, sick); !r.RunUntil(10*time.Second, sick.TooSick) {
				t.Fatalf("after 10 s it keeps its clients, with the verdict %v", sick.Verdict())
			}
			if r.RunUntil(20*time.Second, func() bool { return !slices.Equal(r.tooSick(), []string{sick.name}) }) {
				t.Fatalf("then %v turned clients away", r.tooSick())
			}
		})
	}
}

func TestANodeTakesClientsAgainWhenItsVerdictEnds(t *testing.T) {
	r := busyCluster(t, 2)
	sick := r.nodes[4]
	r.capLinksTo(32<<10, sick)
	r.await("it lets its clients go", sick.TooSick)
	r.capLinksTo(0)
	if !r.RunUntil(time.Minute, func() bool { return !sick.TooSick() }) || sick.Verdict().Sick {
		t.Fatalf("it is too sick: %v, with the verdict %v", sick.TooSick(), sick.Verdict())
	}
}

func TestNoClientIsLetGoForOnePauseOrBecauseAllAreSlow(t *testing.T) {
	for name, strike := range map[string]func(*rig){
		"one pause":   func(r *rig) { stutter(r, r.nodes[4], rhythm{8 * time.Second, time.Hour}) },
		"a slow disk": func(r *rig) { slowDisk(r, r.nodes[4], rhythm{length: 300 * ms}) },
		"all links":   func(r *rig) { r.capLinksTo(32<<10, r.nodes...) },
		"all processes": func(r *rig) {
			for _, n := range r.nodes {
				stutter(r, n, rhythm{900 * ms, time.Second})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := busyCluster(t, 3)
			if strike(r); r.RunUntil(25*time.Second, func() bool { return len(r.tooSick()) > 0 }) {
				t.Fatalf("%v turned clients away", r.tooSick())
			}
		})
	}
}

func TestANodeThatWasSickGetsItsLeadersBackAFewAtATime(t *testing.T) {
	r := newRig(t, 1, 3, withoutShelves)
	for i := range 1500 {
		r.declare(r.nodes[0], fmt.Sprint("q", i))
	}
	r.converge(r.nodes[0])
	sick := except(r.nodes, r.metadataLeader())[0]
	had := sick.Raft.Leading()
	slowDisk(r, sick, rhythm{length: 300 * ms})
	r.newStopwatch(except(r.nodes, sick))
	r.await("it leads nothing", func() bool { return sick.Raft.Leading() == 0 })
	sick.loop.WorkDelay = r.metadataLeader().loop.WorkDelay
	r.RunUntil(3*time.Minute, func() bool { return sick.Raft.Leading() > 0 })
	if r.RunFor(time.Second); sick.Raft.Leading() > 200 {
		t.Errorf("it got %d of its %d leaders back in the first second", sick.Raft.Leading(), had)
	}
	if r.RunFor(10 * time.Second); sick.Raft.Leading() < had {
		t.Errorf("it has only %d of its %d leaders", sick.Raft.Leading(), had)
	}
}

func TestAFollowerIsLeftBehindOnlyAsFarAsItHasRoomToCatchUp(t *testing.T) {
	r := newRig(t, 1, 3)
	q := r.declare(r.nodes[0], "q")
	r.converge(r.nodes[0])
	leader := r.leaderOf(q.Group)
	small := except(r.nodes, leader)[0]
	small.disk.SetCapacity(8 << 20)
	r.capLinksTo(1<<20, small)
	r.RunFor(2 * time.Second)
	c, body := r.client(leader, q), strings.Repeat("x", 32<<10)
	r.every(5*ms, func() {
		if c.sent == len(c.fates) {
			c.send(body)
		}
	})
	r.RunFor(30 * time.Second)
	if confirmed := len(c.fates) * len(body); confirmed > 8<<20 || confirmed < 4<<20 {
		t.Errorf("%d bytes were confirmed, beside a follower with a disk of 8 MiB", confirmed)
	}
}
