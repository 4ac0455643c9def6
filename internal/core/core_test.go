package core

import (
	"log/slog"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/disk/memdisk"
	"github.com/drover-mq/drover/internal/loop/virtual"
	"github.com/drover-mq/drover/internal/meta"
	"github.com/drover-mq/drover/internal/peer/memnet"
	"github.com/drover-mq/drover/internal/wal"
)

// The only node of a cluster sets its files aside, and a script runs init again.
func TestInitDoesNotDestroyFilesThatWereSetAside(t *testing.T) {
	w, disk := virtual.NewWorld(1), memdisk.New()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	runAndInit := func() (founded bool, err error) {
		l := w.NewLoop()
		defer l.Kill()
		var c *Core
		c, err = Open(l, disk, memnet.New(w).Listen(l, "n0"), Config{
			Name: "n0", Rack: "r0", Addr: "n0", Log: slog.New(slog.DiscardHandler), OnFatal: must,
			OnStart: func() { c.Init(meta.User{Name: "admin"}, func(ok bool, e error) { founded, err = ok, e }) },
		})
		must(err)
		w.RunFor(time.Minute)
		return founded, err
	}
	if founded, err := runAndInit(); !founded {
		t.Fatalf("the first init: %v", err)
	}
	must(SetAside(disk, w.NewLoop()))
	if founded, err := runAndInit(); founded || err == nil {
		t.Errorf("the second init gave %v, %v", founded, err)
	}
	if len(wal.ListAside(disk)) != 1 {
		t.Error("the only copy of the first cluster was deleted")
	}
}
