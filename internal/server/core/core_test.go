package core

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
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
	must(SetAside(disk, w.NewLoop(), ErrUntrustedDisk))
	if bootstrapped, err := runAndInit(); bootstrapped || err == nil {
		t.Errorf("the second init gave %v, %v", bootstrapped, err)
	}
	if len(wal.ListAside(disk)) != 1 {
		t.Error("the only copy of the first cluster was deleted")
	}
}

func TestFilesThatWereSetAsideGoOnlyWhenAnOperatorSaysSo(t *testing.T) {
	r := newRig(t, 1, 4)
	n := r.nodes[1]
	r.crash(n)
	r.must(SetAside(n.disk, r.NewLoop(), ErrUntrustedDisk))
	r.start(n)
	r.await("the join", n.Joined)
	r.converge(r.nodes[0])
	r.drain(r.nodes[0], n)
	r.RunFor(time.Minute)

	kept := call(r, n, n.Feed.Status).Nodes[1].SetAside
	if len(kept) != 1 || kept[0].Bytes == 0 || kept[0].Reason != ErrUntrustedDisk.Error() {
		t.Fatalf("with every queue whole and the node drained, status lists %+v", kept)
	}
	r.do(r.nodes[0], meta.DeleteSetAside{Node: n.name, Names: []string{kept[0].Name, "wal"}, By: "alice"})
	r.await("the deletion", func() bool { return len(wal.ListAside(n.disk)) == 0 })
	if audit := call(r, n, n.Feed.Audit); audit[len(audit)-1].By != "alice" {
		t.Errorf("the audit list is %+v", audit)
	}
	if _, err := n.disk.List("wal"); err != nil {
		t.Errorf("the order reached beyond what was set aside: %v", err)
	}
}

func TestARemovedNodesSetAsideFilesAreListedAndCanBeDeleted(t *testing.T) {
	r := newRig(t, 1, 4)
	asked, n := r.nodes[0], r.nodes[1]
	r.crash(n)
	r.must(SetAside(n.disk, r.NewLoop(), ErrUntrustedDisk))
	r.start(n)
	r.await("the join", n.Joined)
	r.converge(asked)
	r.crash(n)
	r.drain(asked, n)
	r.do(asked, meta.Remove{Selection: meta.Selection{Nodes: []string{n.name}}})
	r.start(n)
	r.RunFor(15 * time.Second)

	status := call(r, asked, asked.Feed.Status)
	kept, _ := status.SetAsideOn(n.name)
	if len(kept) != 1 || !slices.ContainsFunc(status.Warnings, func(w health.Warning) bool { return w.Code == health.SetAsideFiles }) {
		t.Fatalf("status lists %+v, and warns of %+v", kept, status.Warnings)
	}
	r.do(asked, meta.DeleteSetAside{Node: n.name, Names: []string{kept[0].Name}})
	r.await("the deletion", func() bool { return len(wal.ListAside(n.disk)) == 0 })
}
