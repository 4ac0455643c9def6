package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// crowdedOut returns a sleeping queue, beside others of its vhost that take so many times the account and never board.
func crowdedOut(t *testing.T, times float64) (w *world, makeRoom func()) {
	const bound = 1 << 20
	w = newWorld(t, 1, queue.Settings{})
	w.nodes[3].queue.Rouse(func() {}) // So that gateway knows the leader.
	w.RunFor(time.Second)
	w.mustBoard()
	h, others := w.leader.host, new(part)
	h.options.CopiesBytesMax = bound
	h.memory.copies.set(others, int64(times*bound), func() string { return "/" })
	return w, func() { h.memory.copies.set(others, 0, nil) }
}

func TestAPublishWaitsBrieflyBesideQueuesThatAreAllInUse(t *testing.T) {
	w, _ := crowdedOut(t, 1.5)
	p := new(publisher)
	p.send(w.nodes[3], 2, 0)
	if w.RunFor(wakeWaitMax - time.Second); w.wakes > 0 {
		t.Fatal("it has not waited")
	}
	w.await("the confirms", 2*time.Second, p.answered)
	want(t, p.answers, "[<nil> <nil>]")
}

func TestNoPublishWakesAQueueWhileThoseAwakeCannotMakeRoom(t *testing.T) {
	w, makeRoom := crowdedOut(t, 2)
	p := new(publisher)
	p.send(w.nodes[3], 1, 0)
	if w.await("the nack", time.Minute, p.answered); p.answers[0] != session.ErrUnavailable || w.wakes > 0 {
		t.Fatalf("it was answered with %v, and %d copies have woken", p.answers[0], w.wakes)
	}
	p.send(w.nodes[3], 1, 0)
	w.RunFor(2 * wakeWaitMax)
	makeRoom()
	if w.await("the confirm", time.Second, p.answered); p.answers[1] != nil {
		t.Error(p.answers[1])
	}
}

func TestAConsumerWakesAQueueHoweverCrowdedItsNodeIs(t *testing.T) {
	w, _ := crowdedOut(t, 2)
	new(publisher).send(w.nodes[3], 1, 0)
	w.RunFor(time.Second)
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.await("the delivery", wakeWaitMax+time.Second, c.has(1))
}
