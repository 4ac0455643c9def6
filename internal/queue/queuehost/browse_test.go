package queuehost

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// browse asks until it has a whole answer, since one read in twenty fails here. Each
// answer on the way must be the start of the next.
func (w *world) browse(count int) (longest Browsed) {
	for range 5000 {
		var got *Browsed
		w.leader.machine.host.Browse(BrowseQuery{Group: group, Count: count, BodyBytesMax: 8}, func(b Browsed) { got = &b })
		w.await("the browse", time.Second, func() bool { return got != nil })
		for i := range min(len(got.Messages), len(longest.Messages)) {
			if !bytes.Equal(got.Messages[i].Payload, longest.Messages[i].Payload) {
				w.t.Fatalf("message %d differs between two browses", i)
			}
		}
		if len(got.Messages) > len(longest.Messages) {
			longest = *got
		}
		if len(longest.Messages) == min(count, got.Ready) {
			break
		}
	}
	return longest
}

func TestABrowseShowsWhatWouldBeDeliveredAndChangesNothing(t *testing.T) {
	for seed := range uint64(6) {
		w, p := newWorld(t, seed, queue.Settings{}), new(publisher)
		p.send(w.nodes[3], 30, 1016) // With an even seed, these are in several pages.
		w.RunFor(5 * time.Second)
		p.send(w.nodes[3], 2, 0)
		first := w.nodes[4].consume(session.ConsumeOptions{Prefetch: 5}, false)
		w.await("deliveries", time.Second, first.has(5))
		first.Cancel(nil)
		for _, i := range []int{4, 0, 3, 1} { // Message 2 stays with the consumer.
			first.got[i].Settle(queue.Requeue)
		}
		w.RunFor(5 * time.Second)
		if seed%2 == 0 && w.line().Middle.Len() == 0 {
			t.Fatalf("seed %d: no page is left to read: %+v", seed, w.line())
		}

		entries := len(w.log)
		before, _, _ := w.leader.machine.state().Freeze().Encode()
		seen := w.browse(100)
		after, _, _ := w.leader.machine.state().Freeze().Encode()
		if len(w.log) != entries || !bytes.Equal(before, after) || seen.Ready != 31 || len(seen.Messages) != 31 {
			t.Fatalf("seed %d: %d new entries; saw %d of %d", seed, len(w.log)-entries, len(seen.Messages), seen.Ready)
		}
		second := w.nodes[4].consume(session.ConsumeOptions{Prefetch: 100}, true)
		w.await("the rest", 5*time.Second, second.has(31))
		for i, d := range second.got {
			m := seen.Messages[i]
			if !bytes.Equal(m.Payload, d.Payload[:8]) || m.BodyBytes != len(d.Payload) || m.Redelivered != d.Redelivered || d.Redelivered != (i < 4) {
				t.Errorf("seed %d: saw %+v, and then got message %d, flagged: %v", seed, m, idOf(d.Payload), d.Redelivered)
			}
		}
	}
}

func TestOnlyALeaderIsBrowsed(t *testing.T) {
	w := backlog(t, 0, queue.Settings{}, 100)
	host, answers := w.leader.machine.host, []Browsed{}
	for range 2 {
		host.Browse(BrowseQuery{Group: group, Count: 100}, func(b Browsed) { answers = append(answers, b) })
	}
	if len(answers) != 1 || answers[0].OK {
		t.Fatalf("a second browse at once got %+v", answers)
	}
	for _, n := range w.nodes[:3] {
		if n.machine.host != host {
			w.elect(n)
			break
		}
	}
	w.RunFor(time.Second)
	host.Browse(BrowseQuery{Group: group, Count: 1}, func(b Browsed) { answers = append(answers, b) })
	if len(answers) != 3 || answers[2].OK || host.browsing {
		t.Errorf("a deposed leader gave %d answers, and is still browsing: %v", len(answers), host.browsing)
	}
}

func TestABrowseThatLosesItsLeaderSaysThatItWasCutShort(t *testing.T) {
	w := backlog(t, 0, queue.Settings{}, 100)
	var answers []Browsed
	host := w.leader.machine.host
	host.Browse(BrowseQuery{Group: group, Count: 100}, func(b Browsed) { answers = append(answers, b) })
	w.elect(w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.machine.host != host })])
	w.RunFor(time.Second)
	if len(answers) != 1 || len(answers[0].Messages) == 100 || !answers[0].CutShort {
		t.Errorf("got %+v", answers)
	}
}
