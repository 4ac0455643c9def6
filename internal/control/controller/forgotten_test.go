package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// forgetAQueue starts a group on the first three hosts. The command takes it back, and names only the second.
func (r *rig) forgetAQueue() meta.Readmit {
	const g = 1 << 40
	r.found(g, []ident.Node{r.hosts[0].id(), r.hosts[1].id(), r.hosts[2].id()})
	r.byNum[g].config.Generation = 1 << 62 // The rig then moves nothing.
	r.world.RunFor(500 * time.Millisecond)
	return meta.Readmit{Queue: &meta.Queue{Group: g, VHost: "/", Name: "q", Durable: true, Desired: []ident.Node{r.hosts[1].id()}}}
}

func TestAListWaitsForAQueueThatIsAboutToBeTakenBack(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	readmit := r.forgetAQueue()
	r.world.After(time.Second, func() { r.hosts[1].feed.Do(readmit, func(meta.Result, error) {}) })
	if list := r.queues(meta.QueueQuery{}); list.Total != 1 {
		t.Fatalf("the list has %d queues", list.Total)
	}
}

func TestAListDoesNotWaitForEverForAForgottenQueue(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	r.forgetAQueue()
	r.queues(meta.QueueQuery{})
}

func TestReportsFromBeforeAQueueWasTakenBackCount(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	readmit := r.forgetAQueue()
	r.hosts[1].do(readmit)
	r.world.RunFor(20 * time.Millisecond)
	for _, h := range r.hosts[:3] {
		if h.records[readmit.Queue.Group] == nil {
			t.Errorf("the copy on %s was overlooked", h.name)
		}
	}
}

func TestACrowdsLookupsWaitForAQueueThatIsAboutToBeTakenBack(t *testing.T) {
	const names = 20
	r := newRig(t, 1, 6, 3)
	r.declare(names)
	readmit, found := r.forgetAQueue(), 0
	r.world.After(time.Second, func() { r.hosts[1].feed.Do(readmit, func(meta.Result, error) {}) })
	for i := range names {
		name := fmt.Sprint("q", i)
		if i == names/2 {
			name = readmit.Queue.Name
		}
		r.hosts[4].feed.LookupFresh("/", name, func(q *meta.Queue, err error) {
			if found++; err != nil || q.Name != name {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	r.until("the other names", 100*time.Millisecond, func() bool { return found == names-1 })
	r.until("the last", 2*time.Second, func() bool { return found == names })
}
