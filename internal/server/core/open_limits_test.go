package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestAClusterWhoseMachinesAllGoBackDoesNotServeAsIfNothingWereLost(t *testing.T) {
	known.Bug(t, "snapshots-of-most-disks-lose-messages", "it serves without the confirmed message")
	r := newRig(t, 1, 3)
	q := r.declare(r.nodes[0], "q")
	r.converge(r.nodes[0])
	r.crash(r.nodes...)
	snapshots := map[*machine]*memdisk.Disk{}
	for _, n := range r.nodes {
		snapshots[n] = n.disk.Clone()
	}
	r.start(r.nodes...)
	r.converge(r.nodes[0])
	r.client(r.nodes[0], q).publish("confirmed")
	r.crash(r.nodes...)
	for _, n := range r.nodes {
		n.disk, n.anchor = snapshots[n], nil
	}
	r.start(r.nodes...)
	r.RunFor(time.Minute)
	if r.broadcaster(r.nodes[0]).messagesInQ() == 0 {
		t.Error("it serves without the confirmed message")
	}
}

func TestRejectPublishHoldsBesideASilentSubscriber(t *testing.T) {
	known.Bug(t, "limits-are-passed", "a message beyond the limit was confirmed")
	b, _ := newRig(t, 1, 3).silentSubscriber(broker.QueueDeclare{AutoDelete: true})
	if b.broadcast(false); b.saved {
		t.Error("a message beyond the limit was confirmed")
	}
}
