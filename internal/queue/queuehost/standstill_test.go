package queuehost

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// A limit has taken most of a backlog, whose pages then cannot be read for a while.
func TestADiskThatStandsStillDoesNotEndTheWaitForDeadLetters(t *testing.T) {
	const messages, kept = 5000, 10
	configure := func(w *world, revision uint64, s queue.Settings) {
		for _, n := range w.nodes[:3] {
			n.host.Configure(group, revision, queue.Since{}.After(revision, queue.Settings{DeadLetter: true}, s), s)
		}
	}
	for name, change := range map[string]func(w *world, done func(int, error)){
		"purge":  func(w *world, done func(int, error)) { w.nodes[3].queue.Purge(always, done) },
		"policy": func(w *world, _ func(int, error)) { configure(w, 3, queue.Settings{MaxLength: queue.LimitOf(kept)}) },
	} {
		for standstill, wantErr := range map[time.Duration]error{12 * time.Second: nil, time.Minute: session.ErrLettersWait} {
			t.Run(name+" "+standstill.String(), func(t *testing.T) {
				w := backlog(t, 1, queue.Settings{}, messages)
				to := w.targets.add("dead", queue.Settings{})
				w.RunFor(10 * time.Second)
				w.readsFrom = w.Now() + standstill
				configure(w, 2, queue.Settings{MaxLength: queue.LimitOf(kept), DeadLetter: true})
				w.RunFor(100 * ms)
				var err error
				change(w, func(_ int, e error) { err = e })
				w.RunFor(2 * time.Minute)
				if got := to.state.Stats().Ready; got != messages-kept || name != "policy" && err != wantErr {
					t.Errorf("%d were dead-lettered, and the answer was %v", got, err)
				}
				if s, _, _ := w.leader.machine.state().Settings(); name == "policy" && s.DeadLetter {
					t.Error("the new settings are not in force")
				}
			})
		}
	}
}

// The queue nearly always waits for a page, whose messages have a TTL. It is an hour, or else ends during the standstill that follows the change.
func TestAConsumerThatOutrunsTheDiskHoldsUpNoRemoval(t *testing.T) {
	const messages = 40_000
	for name, change := range map[string]func(w *world, done func(int, error)){
		"purge":  func(w *world, done func(int, error)) { w.nodes[3].queue.Purge(always, done) },
		"delete": func(w *world, done func(int, error)) { w.nodes[3].queue.Seal(session.SealOptions{}, always, done) },
		"policy": func(w *world, done func(int, error)) {
			for _, n := range w.nodes[:3] {
				n.host.Configure(group, 2, queue.Since{}.After(2, queue.Settings{DeadLetter: true}, queue.Settings{}), queue.Settings{})
			}
			w.After(12*time.Second, func() {
				if s, _, _ := w.leader.machine.state().Settings(); !s.DeadLetter {
					done(w.stats().Ready, nil)
				}
			})
		},
	} {
		for _, expires := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", expires), func(t *testing.T) {
				ttl := map[bool]time.Duration{false: time.Hour, true: 20 * time.Second}[expires]
				w := backlog(t, 1, queue.Settings{DeadLetter: true, MessageTTLMillis: queue.LimitOf(ttl.Milliseconds())}, messages)
				to := w.targets.add("dead", queue.Settings{})
				w.readPause = 1700 * ms
				c := w.nodes[4].consume(session.ConsumeOptions{}, true)
				w.RunFor(8 * time.Second)
				if expires {
					w.readsFrom = w.Now() + 17*time.Second
					w.RunFor(2 * time.Second)
				}
				left, err := 0, errors.New("no answer")
				change(w, func(n int, e error) { left, err = n, e })
				if w.RunFor(13 * time.Second); !expires && (err != nil || left == 0) {
					t.Errorf("%d were left, and the answer was %v", left, err)
				}
				w.readPause = 0
				if w.RunFor(time.Minute); expires && len(c.got)+to.state.Stats().Ready < messages {
					t.Errorf("%d were delivered, and %d dead-lettered", len(c.got), to.state.Stats().Ready)
				}
			})
		}
	}
}

func TestADeleteGoesAheadIfTheOldestLetterIsTurnedAwayWhileOthersLeave(t *testing.T) {
	for _, hasRoute := range []bool{false, true} {
		w, p := newWorld(t, 1, queue.Settings{DeadLetter: true, KeepUnroutable: true, MaxLength: queue.LimitOf(0)}), new(publisher)
		full, other := w.targets.addStalled("full", false), w.targets.add("other", queue.Settings{})
		w.targets.matches = func(t *target, id int) bool { return t == other && id > 0 || t == full && id == 0 && hasRoute }
		w.slowness = 50 * ms
		err := errors.New("no answer")
		for i := range 500 {
			if p.send(w.nodes[3], 1, 0); i == 30 {
				w.nodes[4].queue.Seal(session.SealOptions{}, always, func(_ int, e error) { err = e })
			}
			w.RunFor(30 * ms)
		}
		if err != nil {
			t.Errorf("with a route %v: %v", hasRoute, err)
		}
	}
}

// The lower priority expires while its pages cannot be read. A consumer goes on taking the higher.
func TestLoadsOfOnePriorityDoNotHideThatAnotherStandsStill(t *testing.T) {
	const expiring = 5000
	w, p := newWorld(t, 1, queue.Settings{DeadLetter: true, Order: queue.Order{MaxPriority: 2}}), new(publisher)
	to := w.targets.add("dead", queue.Settings{})
	send := func(count int, terms queue.Terms) {
		for range count / 100 {
			for range 100 {
				payload := append(fmt.Appendf(nil, "%08d", p.sent), make([]byte, 1016)...)
				w.nodes[3].queue.Publish(payload, len(payload), terms, p, uint64(p.sent))
				p.sent++
			}
			w.await("confirms", time.Second, p.answered)
		}
		w.RunFor(time.Second)
	}
	send(expiring, queue.Terms{TTLMillis: queue.LimitOf(10_000)})
	stalled := w.line().Middle
	send(30_000, queue.Terms{MessagePriority: queue.Priority{Set: true, Value: 2}})
	w.readsFrom, w.readPause = w.Now()+time.Minute, 1700*ms
	w.readsStall = func(e cold.Extent) bool { return stalled.From <= e.From && e.From < stalled.To }
	w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.RunFor(15 * time.Second)
	var err error
	w.nodes[3].queue.Purge(always, func(_ int, e error) { err = e })
	w.RunFor(25 * time.Second)
	w.readPause = 0
	if w.RunFor(2 * time.Minute); err != session.ErrLettersWait || to.state.Stats().Ready != expiring {
		t.Errorf("%d were dead-lettered, and the answer was %v", to.state.Stats().Ready, err)
	}
}
