package node

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/raft/wal"
)

func TestANodeWhoseLoopIsStuckHangsUpOnItsClients(t *testing.T) {
	secret, addrs := []byte("a secret that is long enough for a test"), freeAddresses(t)
	cfg := Config{
		Name: "n1", Rack: "r1", DataDir: t.TempDir(), MarkDir: t.TempDir(), AnchorDir: t.TempDir(), Cells: 1,
		Peer: addrs[0], Advertise: addrs[0], AMQP: addrs[1], MemoryBytes: 1 << 30,
		Log: slog.New(slog.DiscardHandler), ReadSecrets: func() (Secrets, error) { return Secrets{Own: secret}, nil },
	}
	boot, sinceBoot := machineClock()
	n := &node{
		seat: seat{dir: cfg.DataDir, odometer: openOdometer(disk.OS(cfg.DataDir), boot, sinceBoot)}, config: cfg,
		collector: newCollector(cfg.MemoryBytes), suspicion: new(wal.Suspicion), loop: loop.NewReal(), started: make(chan struct{}),
	}
	ended, end := context.WithCancelCause(context.Background())
	go func() { end(n.attempt(t.Context())) }()
	t.Cleanup(func() { eventually(t, "the node stops", func() bool { return ended.Err() != nil }) })
	var conn *amqp.Connection
	connects := func() bool {
		_, err := Init(t.Context(), cfg.Peer, secret, "admin", "a-password")
		if err == nil {
			conn, err = amqp.Dial("amqp://admin:a-password@" + cfg.AMQP + "?heartbeat=600")
		}
		return err == nil
	}
	eventually(t, "a client connects", connects)

	stuck, release := context.WithCancel(t.Context())
	n.loop.Post(func() { <-stuck.Done() })
	eventually(t, "the client is let go", conn.IsClosed)
	release()
	eventually(t, "a client connects again", connects)
	must(t, conn.Close())
}

func TestADrainedNodeLetsClientsGoMoreSlowlyTheMorePasswordsItKnows(t *testing.T) {
	verifier, users := auth.NewVerifier(), 0
	for _, c := range []struct {
		users int
		want  time.Duration
	}{{0, 10 * time.Second}, {2000, 10 * time.Second}, {3000, 15 * time.Second}, {4000, 20 * time.Second}, {60_000, 20 * time.Second}} {
		for ; users < c.users; users++ {
			verifier.NotePassword(fmt.Sprint("device", users), "stored", "pw")
		}
		if got := evictionPeriod(verifier); got != c.want {
			t.Errorf("with %d users it takes %v, not %v", users, got, c.want)
		}
	}
}
