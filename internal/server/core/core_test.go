package core

import (
	"log/slog"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// The only node of a cluster sets its files aside, and a script runs init again.
func TestInitDoesNotDestroyFilesThatWereSetAside(t *testing.T) {
	w, disk := virtual.NewWorld(1), memdisk.New()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	runAndInit := func() (bootstrapped bool, err error) {
		l := w.NewLoop()
		defer l.Kill()
		var c *Core
		c, err = Open(l, disk, memnet.New(w).Listen(l, "n0"), Config{
			Name: "n0", Rack: "r0", Addr: "n0", Log: slog.New(slog.DiscardHandler), OnFatal: must,
			OnStart: func() { c.Init(meta.User{Name: "admin"}, func(ok bool, e error) { bootstrapped, err = ok, e }) },
		})
		must(err)
		w.RunFor(time.Minute)
		return bootstrapped, err
	}
	if bootstrapped, err := runAndInit(); !bootstrapped {
		t.Fatalf("the first init: %v", err)
	}
	must(SetAside(disk, w.NewLoop()))
	if bootstrapped, err := runAndInit(); bootstrapped || err == nil {
		t.Errorf("the second init gave %v, %v", bootstrapped, err)
	}
	if len(wal.ListAside(disk)) != 1 {
		t.Error("the only copy of the first cluster was deleted")
	}
}

func TestFilesThatWereSetAsideGoOnlyWhenTheirOwnClusterIsWhole(t *testing.T) {
	r, other := newRig(t, 1, 4), newRig(t, 2, 4)
	n, stranger, unknown := r.nodes[1], r.nodes[2], r.nodes[3]
	other.crash(other.nodes[2])
	unjoined := memdisk.New()
	_, err := wal.Open(unjoined, r.NewLoop(), wal.Options{})
	r.must(err)
	for _, c := range []struct {
		node *machine
		disk *memdisk.Disk
		kept int
	}{{n, n.disk, 0}, {stranger, other.nodes[2].disk, 1}, {unknown, unjoined, 1}} {
		r.crash(c.node)
		c.node.disk = c.disk
		r.must(SetAside(c.disk, r.NewLoop()))
		r.start(c.node)
		r.await("the join", c.node.Joined)
		r.converge(r.nodes[0])
		r.RunFor(3 * asidePeriod)
		if got := len(wal.ListAside(c.disk)); got != c.kept {
			t.Errorf("%s has %d sets of old files, want %d", c.node.name, got, c.kept)
		}
	}
	r.drain(r.nodes[0], stranger) // What is not this cluster's does not hold that up.
}
