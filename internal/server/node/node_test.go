package node

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/loop"
)

func TestANodeStopsWhenToldToWhileItsFirstSyncFails(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	fs := memdisk.New()
	stopped := &odometer{sinceBoot: func() time.Duration { return 0 }}
	n := &node{seat: seat{odometer: stopped}, loop: loop.NewReal(), started: make(chan struct{}), config: Config{
		Name: "n1", Rack: "r1", Peer: "127.0.0.1:0", MarkDir: t.TempDir(), AnchorDir: t.TempDir(), MemoryBytes: 1 << 30, Log: slog.New(slog.DiscardHandler),
		ReadSecrets: func() (Secrets, error) { // The log is open by now, and the loop does not run yet.
			fs.Intercept(func(op memdisk.Op, _ string) error {
				if op == memdisk.OpSync {
					stop()
					return syscall.EIO
				}
				return nil
			})
			return Secrets{Own: []byte("a secret that is long enough for a test")}, nil
		},
	}}
	n.dir = t.TempDir()
	if err := n.prepareFirst(fs); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- n.run(ctx, n.loop, fs) }()
	select {
	case err := <-ended:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Fatal("it still runs")
	}
}
