package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// erase deletes the queue without a word to any gateway.
func (w *world) erase() {
	w.deleted = true
	for _, n := range w.nodes[:3] {
		n.machine.Close()
		n.machine = nil
	}
}

// slowToOldLeader delays all but the first few of n3's messages to n0.
func (w *world) slowToOldLeader(prompt int, by time.Duration) {
	w.net.Delay = func(from, to string) time.Duration {
		if from == "n3" && to == "n0" {
			if prompt--; prompt < 0 {
				return by
			}
		}
		return 300 * time.Microsecond
	}
}

// hearOldLeader has n hear from n0, without which it would send it no publish.
func (w *world) hearOldLeader(n *node) {
	n.loop.Post(func() { n.mesh.AnsweredSince(w.members()[0], n.loop.Now()) })
	w.RunFor(10 * ms)
}

// staleHandle leaves n3 with a handle on an erased queue, whose session ended
// long ago. Its next use asks the old leader and the directory at once.
func staleHandle(t *testing.T) *world {
	w := newWorld(t, 1, queue.Settings{})
	new(publisher).send(w.nodes[3], 1, 0)
	w.RunFor(3 * time.Minute)
	w.erase()
	w.hearOldLeader(w.nodes[3])
	return w
}

// Black-box seed 111007. The directory says "deleted" between the old leader's
// refusal of one publish and its refusal of the next.
func TestPublishesBehindARefusedOneAreGoneToo(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.erase()
	w.hearOldLeader(w.nodes[3])
	w.slowToOldLeader(1, 5*time.Second)
	var p publisher
	for range 3 {
		p.send(w.nodes[3], 1, 0)
		w.RunFor(100 * time.Microsecond)
	}
	w.await("the answers", 100*ms, p.answered)
	want(t, p.answers, "[queue was deleted queue was deleted queue was deleted]")
}

func TestARefusalDoesNotClearThePublishesBeforeIt(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	var p publisher
	p.send(w.nodes[3], 1, 0)
	w.await("a proposal", 10*ms, func() bool { return len(w.proposed) > 0 })
	w.erase()
	p.send(w.nodes[3], 2, 0)
	w.await("the answers", 100*ms, p.answered)
	want(t, p.answers, "[queue did not answer queue was deleted queue was deleted]")
}

func TestTheOldLeaderOfADeletedQueueGetsTimeToRefuse(t *testing.T) {
	w := staleHandle(t)
	w.slowToOldLeader(0, 500*ms)
	var p publisher
	p.send(w.nodes[3], 1, 0)
	w.await("the answer", 600*ms, p.answered)
	want(t, p.answers, "[queue was deleted]")
}

func TestASilentOldLeaderLeavesAPublishInDoubt(t *testing.T) {
	w := staleHandle(t)
	w.cut["n0"] = true
	var p publisher
	p.send(w.nodes[3], 1, 0)
	w.await("the answer", 2*time.Second, p.answered)
	want(t, p.answers, "[queue did not answer]")
}

// Black-box seed 120035. The queue is deleted, and then its old leader stops in good
// order. Its port does not refuse: a proxy is before it, or the machine is off.
func TestAPublishToADeletedQueueWhoseLeaderHasStopped(t *testing.T) {
	for name, quiet := range map[string]time.Duration{"it said so": 0, "we were out of touch": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, queue.Settings{})
			n := w.nodes[3]
			new(publisher).send(n, 1, 0)
			w.RunFor(10*ms + quiet)
			w.nodes[4].queue.Seal(session.SealOptions{}, always, func(int, error) {})
			w.RunFor(20 * ms)
			w.erase()
			w.nodes[0].loop.Post(w.nodes[0].mesh.Rest)
			w.RunFor(500 * ms)
			w.cut["n0"] = true
			w.RunFor(240 * ms)
			var p publisher
			n.queue = n.client.Queue(group, w.members()) // as the broker does, from its cached record
			p.send(n, 1, 0)
			w.await("the answer", 5*time.Second, p.answered)
			want(t, p.answers, "[queue was deleted]")
		})
	}
}
