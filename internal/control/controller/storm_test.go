package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
)

// tunnel is the network of the metadata leader's machine. It charges by the
// frame, in or out, and what it cannot carry yet waits in line.
type tunnel struct {
	frames      int
	freeAt      time.Duration
	longestWait time.Duration
}

func (r *rig) narrowLeadersNetwork(framesPerSecond int) *tunnel {
	const flight = time.Millisecond
	t := &tunnel{}
	wait := func() time.Duration { return max(0, t.freeAt-r.world.Now()) }
	r.commitLag = func() time.Duration { return 2 * wait() }
	r.net.Delay = func(from, to string) time.Duration {
		if l := r.metaLeader(); l == nil || from != l.name && to != l.name {
			return flight
		}
		t.frames++
		t.freeAt = r.world.Now() + wait() + time.Second/time.Duration(framesPerSecond)
		t.longestWait = max(t.longestWait, wait())
		return flight + wait()
	}
	return t
}

// storm is what became of many clients that each asked about one queue after another.
type storm struct {
	refused int
	// givenUp counts the times that a voter took the leader for dead. Real Raft would then elect another.
	givenUp int
	took    time.Duration
}

func (r *rig) declareStorm(clients, queues int) storm {
	return r.storm(clients, queues, func(h *host, name string, done func(error)) {
		h.feed.Do(meta.DeclareQueue{VHost: "/", Name: name, Durable: true}, func(_ meta.Result, err error) { done(err) })
	})
}

// lookupStorm asks for the queues of a declareStorm.
func (r *rig) lookupStorm(clients, queues int) storm {
	return r.storm(clients, queues, func(h *host, name string, done func(error)) {
		h.feed.LookupFresh("/", name, func(_ *meta.Queue, err error) { done(err) })
	})
}

func (r *rig) storm(clients, queues int, ask func(h *host, name string, done func(error))) (s storm) {
	leader, began := r.metaLeader().id(), r.world.Now()
	for _, voter := range r.liveVoters(r.byNum[ident.MetaGroup]) {
		voter.mesh.Subscribe(func(n ident.Node, e peer.Event) {
			if n == leader && e == peer.Down {
				s.givenUp++
			}
		})
	}
	asked, answered := 0, 0
	var next func(h *host)
	next = func(h *host) {
		if asked == queues {
			return
		}
		asked++
		ask(h, fmt.Sprintf("q%d", asked), func(err error) {
			if answered++; err != nil {
				s.refused++
			}
			next(h)
		})
	}
	for i := range clients {
		h := r.hosts[i%len(r.hosts)]
		h.loop.After(time.Duration(r.world.Rand().Int64N(int64(100*time.Millisecond))), func() { next(h) })
	}
	r.until("the declarations", 10*time.Minute, func() bool { return answered == queues })
	s.took = r.world.Now() - began
	return s
}

func TestAStormOfDeclaresLeavesRoomForHeartbeats(t *testing.T) {
	const queues = 2000
	r := newRig(t, 1, 100, 10)
	tunnel := r.narrowLeadersNetwork(2500)
	s := r.declareStorm(400, queues)
	if s.refused > 0 || s.givenUp > 0 || tunnel.frames > 10*queues {
		t.Errorf("%+v, with %d frames a queue", s, tunnel.frames/queues)
	}
	r.converge(5 * time.Second)
	r.checkCopies()
}

// The clients' first requests alone are more than a second of the leader's network.
func TestStormsThatSwampTheLeaderDoNotUnseatIt(t *testing.T) {
	const clients, queues = 2048, 4000
	r := newRig(t, 1, 48, 6)
	r.narrowLeadersNetwork(1500)
	if s := r.declareStorm(clients, queues); s.refused > 0 || s.givenUp > 0 {
		t.Errorf("declares: %+v", s)
	}
	r.converge(time.Minute)
	r.world.RunFor(time.Minute) // Nobody remembers that the leader was slow.
	if s := r.lookupStorm(2*clients, queues); s.refused > 0 || s.givenUp > 0 {
		t.Errorf("lookups: %+v", s)
	}
}

// slowLeadersProcessor has the metadata's leader take so many messages a second, in order. It returns their count.
func (r *rig) slowLeadersProcessor(perSecond int) (taken *int) {
	h, freeAt, taken := r.metaLeader(), time.Duration(0), new(int)
	h.mesh.Handle(peer.ToController, func(from ident.Node, msg []byte) {
		*taken, freeAt = *taken+1, max(freeAt, h.loop.Now())+time.Second/time.Duration(perSecond)
		h.loop.After(freeAt-h.loop.Now(), func() { h.control.Receive(from, msg) })
	})
	return taken
}

// Each client needs a lookup, and all of those take the leader 12 s.
func TestACrowdThatConnectsAtOnceIsAnsweredAndAsksOnlyOnce(t *testing.T) {
	const clients, perSecond = 60_000, 5000
	r := newRig(t, 1, 60, 6)
	r.declare(1)
	r.converge(5 * time.Second)
	taken, refused, answered := r.slowLeadersProcessor(perSecond), 0, 0
	for i := range clients {
		h := r.hosts[i%len(r.hosts)]
		h.loop.After(time.Duration(i)*time.Microsecond, func() {
			h.feed.LookupFresh("/", fmt.Sprint("absent", i), func(_ *meta.Queue, err error) {
				if answered++; meta.KindOf(err) != meta.NotFound {
					refused++
				}
			})
		})
	}
	r.until("the answers", time.Minute, func() bool { return answered == clients })
	if refused > 0 || *taken > clients*12/10 {
		t.Errorf("%d lookups failed, and the leader got %d messages", refused, *taken)
	}
}

// After a blackout, each session without a leader asks where its queue is, and does so again when that times out.
func TestQuestionsThatTimeOutDoNotGetPastTheWindow(t *testing.T) {
	const sessions, seconds, window = 20_000, 4, 1024
	for name, isCached := range map[string]bool{"a queue in the cache": true, "an unknown one": false} {
		r := newRig(t, 1, 3, 3)
		r.declare(1)
		r.converge(5 * time.Second)
		h, group := r.bystander(), ident.Group(1<<40)
		if isCached {
			h.feed.Do(meta.DeclareQueue{VHost: "/", Name: "sought", Durable: true}, func(result meta.Result, _ error) { group = result.Queue.Group })
			r.until("the queue", time.Minute, func() bool { return group != 1<<40 })
		}
		asked, answered := 0, 0
		r.metaLeader().mesh.Handle(peer.ToController, func(ident.Node, []byte) { asked++ })
		for i := range sessions * seconds {
			after := time.Duration(i/sessions) * time.Second
			if isCached {
				after = time.Duration(i) * time.Second / sessions
			}
			h.loop.After(after, func() { h.feed.Locate(group, func([]ident.Node, bool) { answered++ }) })
		}
		if r.world.RunFor((seconds + 2) * time.Second); answered != sessions*seconds || asked > 2*window*seconds {
			t.Errorf("with %s, %d questions were answered, and the leader got %d messages", name, answered, asked)
		}
	}
}

func TestLookupsOfOneNameThatWaitForTheirTurnShareARequest(t *testing.T) {
	const clients, names = 20_000, 10
	r := newRig(t, 1, 3, 3)
	r.declare(1)
	r.converge(5 * time.Second)
	h, taken, answered := r.bystander(), r.slowLeadersProcessor(1_000_000), 0
	h.loop.Post(func() {
		for i := range clients {
			name := fmt.Sprint("absent", i%names)
			h.feed.LookupFresh("/", name, func(_ *meta.Queue, err error) {
				if answered++; meta.KindOf(err) != meta.NotFound || !strings.Contains(err.Error(), name) {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
	})
	r.until("the answers", time.Minute, func() bool { return answered == clients })
	if *taken > clients/10 {
		t.Errorf("the leader got %d messages", *taken)
	}
}

func TestTheLookupsOfACrowdShareRequests(t *testing.T) {
	const queues, names = 300, 900
	for active, messagesMax := range map[version.Number]int{version.Sixth: names + 10, version.Seventh: names / 20} {
		r := newRigUnder(active, t, 1, 3, 3)
		r.declare(queues)
		h, taken, answered := r.bystander(), r.slowLeadersProcessor(1_000_000), 0
		h.loop.Post(func() {
			for _, i := range r.world.Rand().Perm(names) {
				name := fmt.Sprint("q", i)
				h.feed.LookupFresh("/", name, func(q *meta.Queue, err error) {
					if answered++; i < queues && (err != nil || q.Name != name) || i >= queues && (meta.KindOf(err) != meta.NotFound || !strings.Contains(err.Error(), name)) {
						t.Errorf("%s: %+v, %v", name, q, err)
					}
				})
			}
		})
		r.until("the answers", 50*time.Millisecond, func() bool { return answered == names })
		if *taken > messagesMax || active == version.Sixth && *taken < names {
			t.Errorf("under version %d the leader got %d messages", active, *taken)
		}
	}
}

func TestRecordsThatDoNotFitInOneReplyAreAskedForAgain(t *testing.T) {
	const queues = 60
	r := newRig(t, 1, 3, 3)
	h, left := r.bystander(), queues
	for i := range queues {
		h.feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q", i), Durable: true, Args: amqp.Table{"note": fmt.Sprintf("%015000d", i)}}, func(meta.Result, error) { left-- })
	}
	r.until("the declarations", 10*time.Second, func() bool { return left == 0 })
	taken := r.slowLeadersProcessor(1_000_000)
	for i := range queues {
		h.feed.LookupFresh("/", fmt.Sprint("q", i), func(q *meta.Queue, err error) {
			if left++; err != nil || q.Name != fmt.Sprint("q", i) {
				t.Errorf("queue %d: %v", i, err)
			}
		})
	}
	if r.until("the answers", time.Second, func() bool { return left == queues }); *taken < queues/2 {
		t.Errorf("%d requests have had all the records", *taken)
	}
}

func TestManyReadersGetAListThatTakesLongToSort(t *testing.T) {
	r := newRig(t, 1, 9, 3)
	r.declare(10)
	r.converge(5 * time.Second)
	slowJobs, listed, answered := 3, 0, 0
	r.metaLeader().loop.WorkDelay = func() time.Duration {
		if slowJobs--; slowJobs >= 0 {
			return 11 * time.Second
		}
		return time.Millisecond
	}
	for i := range 41 {
		h := r.hosts[i%len(r.hosts)]
		h.loop.After(time.Duration(i)*10*time.Millisecond, func() {
			h.feed.Queues(meta.QueueQuery{}, func(list *meta.QueueList, err error) {
				if answered++; err == nil {
					listed += list.Total
				}
			})
		})
	}
	if r.until("the lists", time.Minute, func() bool { return answered == 41 }); listed != 41*10 {
		t.Errorf("%d of 41 readers got the list", listed/10)
	}
}

func TestACommandWaitsForMetadataThatIsSlowButNotGone(t *testing.T) {
	const never = time.Hour
	killLeader := func(r *rig) { r.metaLeader().kill() }
	killVoters := func(r *rig) {
		for _, h := range r.liveVoters(r.byNum[ident.MetaGroup]) {
			h.kill()
		}
	}
	killFollowers := func(r *rig) {
		for _, h := range r.liveVoters(r.byNum[ident.MetaGroup]) {
			if h != r.metaLeader() {
				h.kill()
			}
		}
	}
	for _, c := range []struct {
		name      string
		commitLag time.Duration
		faultAt   time.Duration
		fault     func(*rig)
		refusedAt time.Duration // zero if it must succeed
	}{
		{name: "slow", commitLag: 15 * time.Second},
		{name: "slow, and then replaced", commitLag: 15 * time.Second, faultAt: 12 * time.Second, fault: killLeader},
		{name: "stuck", commitLag: never, refusedAt: 25 * time.Second},
		{name: "gone", commitLag: never, fault: killVoters, refusedAt: 10 * time.Second},
		{name: "a leader without a majority", commitLag: never, fault: killFollowers, refusedAt: 10 * time.Second},
		{name: "slow, and then gone", commitLag: never, faultAt: 12 * time.Second, fault: killVoters, refusedAt: 17 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t, 1, 9, 3)
			asker := r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h.copies[ident.MetaGroup] == 0 })]
			r.commitLag = func() time.Duration { return c.commitLag }
			if c.fault != nil {
				r.world.After(c.faultAt, func() {
					c.fault(r)
					r.commitLag = nil
				})
			}
			var err error
			began, answered := r.world.Now(), false
			asker.feed.Do(meta.DeclareQueue{VHost: "/", Name: "q", Durable: true}, func(_ meta.Result, e error) { err, answered = e, true })
			r.until("an answer", time.Minute, func() bool { return answered })
			took := r.world.Now() - began
			if (err != nil) != (c.refusedAt != 0) || err != nil && (took-c.refusedAt).Abs() > time.Second/2 {
				t.Errorf("after %v: %v", took, err)
			}
		})
	}
}

// BenchmarkDeclareStorm gives the figures of journal/declare-storms.md.
func BenchmarkDeclareStorm(b *testing.B) {
	const nodes, queues = 1000, 20_000
	for _, framesPerSecond := range []int{50_000, 25_000, 12_000} {
		for _, clients := range []int{2048, 8192} {
			b.Run(fmt.Sprintf("frames=%d/clients=%d", framesPerSecond, clients), func(b *testing.B) {
				for seed := uint64(1); b.Loop(); seed++ {
					r := newRig(b, seed, nodes, 10)
					t := r.narrowLeadersNetwork(framesPerSecond)
					s := r.declareStorm(clients, queues)
					b.Logf("%+v, %.1f frames a queue, longest wait %v", s, float64(t.frames)/queues, t.longestWait)
					r.world.RunFor(time.Minute)
					b.Logf("then lookups: %+v", r.lookupStorm(clients, queues))
				}
			})
		}
	}
}

// After a blackout, each copy that lacks its record asks for it by reporting, again and again.
func TestANodeThatKeepsChangingWaitsForTheLeaderAndThenReportsTheLatest(t *testing.T) {
	const queues, nodes = 3000, 3
	r := newRig(t, 1, nodes, 3)
	r.declare(queues)
	r.converge(10 * time.Second)
	h, leader, sentBytes := r.bystander(), r.metaLeader(), 0
	var held [][]byte
	leader.mesh.Handle(peer.ToController, func(from ident.Node, msg []byte) {
		if from == h.id() {
			held, sentBytes = append(held, msg), sentBytes+len(msg)
		} else {
			leader.control.Receive(from, msg)
		}
	})
	for published := range uint64(100) {
		for _, id := range h.Groups() {
			r.byNum[id].published = published + 1
			h.feed.Changed(id)
		}
		r.world.RunFor(40 * time.Millisecond)
	}
	if share := 8 << 20 / nodes; sentBytes > share*5/4 {
		t.Errorf("it has sent %d bytes, of which the leader has taken none", sentBytes)
	}
	leader.mesh.Handle(peer.ToController, leader.control.Receive)
	for _, msg := range held {
		leader.control.Receive(h.id(), msg)
	}
	r.world.RunFor(time.Second)
	list, led := must(r, func(done func(*meta.QueueList, error)) { h.feed.Queues(meta.QueueQuery{}, done) }), 0
	for _, q := range list.Queues {
		if q.Leader != h.name {
			continue
		}
		if led++; q.Stats.Published != 100 {
			t.Fatalf("queue %s is known as of change %d", q.Name, q.Stats.Published)
		}
	}
	if led == 0 {
		t.Error("the node leads no queue")
	}
}
