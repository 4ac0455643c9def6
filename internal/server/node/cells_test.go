package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func freeAddresses(t *testing.T) (addrs [2]string) {
	for i := range addrs {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer l.Close()
		addrs[i] = l.Addr().String()
	}
	return addrs
}

func TestANodeTakesMoreCellsOnceItHasManyQueues(t *testing.T) {
	growANode(t, 16<<30, func(*amqp.Connection) {})
}

// A transaction may take all of its cell's account for incoming messages, which is a sixteenth of the cell's share.
func TestAFirstCellThatKeepsItsClientsSharesTheMemoryWithItsNewSiblings(t *testing.T) {
	growANode(t, 512<<20, func(old *amqp.Connection) {
		eventually(t, "the first cell has a quarter of the memory", func() bool {
			channel, err := old.Channel()
			must(t, err)
			closed := channel.NotifyClose(make(chan *amqp.Error, 1))
			must(t, channel.Tx())
			for range 8 { // With their overhead they pass the limit. A ninth could find the memory shrunk under those, and wait.
				_ = channel.Publish("amq.fanout", "", false, false, amqp.Publishing{Body: make([]byte, 1<<20)}) // It fails once the channel has.
			}
			_ = channel.TxRollback()
			_ = channel.Close()
			refusal := <-closed
			return refusal != nil && strings.Contains(refusal.Reason, "at most 8 MiB")
		})
	})
}

// growANode has a node gain three cells, and then calls grown with a connection from before that.
func growANode(t *testing.T, memoryBytes int64, grown func(*amqp.Connection)) {
	original := newCellClaim
	t.Cleanup(func() { newCellClaim = original })
	newCellClaim = func(cfg Config, onDisk cellDirs, _ int64) cellClaim {
		c := original(cfg, onDisk, 1<<40)
		c.means.processors, c.means.cores, c.countSharers = 8, 8, func() int { return 1 }
		c.means.memoryBytes = 16 << 30
		return c
	}
	secret, addrs := []byte("a secret that is long enough for a test"), freeAddresses(t)
	cfg := Config{
		Name: "n1", Rack: "r1", DataDir: t.TempDir(), MarkDir: t.TempDir(), AnchorDir: t.TempDir(), Peer: addrs[0], Advertise: addrs[0], AMQP: addrs[1],
		MemoryBytes: memoryBytes, Log: slog.New(slog.DiscardHandler), ReadSecrets: func() (Secrets, error) { return Secrets{Own: secret}, nil },
	}
	ctx, stop := context.WithCancel(t.Context())
	ended, end := context.WithCancelCause(context.Background())
	go func() { end(runCell(ctx, cfg, seat{dir: cfg.DataDir}, newCollector(cfg.MemoryBytes), nil)) }()
	awaitEnd := func() { eventually(t, "the node stops", func() bool { return ended.Err() != nil }) }
	t.Cleanup(awaitEnd)
	var conn *amqp.Connection
	eventually(t, "a client connects", func() bool {
		_, err := Init(ctx, cfg.Peer, secret, "admin", "a-password")
		if err == nil {
			conn, err = amqp.Dial("amqp://admin:a-password@" + cfg.AMQP)
		}
		return err == nil
	})
	further := func() int {
		found, err := findCellDirs(cfg.DataDir)
		must(t, err)
		return len(found.paths)
	}
	if further() != 0 {
		t.Error("an empty node runs further cells")
	}
	channel, err := conn.Channel()
	must(t, err)
	queues := 0
	declare := func() {
		_, err := channel.QueueDeclare(fmt.Sprint("q", queues), true, false, false, false, nil)
		must(t, err)
		_, err = channel.QueuePurge(fmt.Sprint("q", queues), false) // It has its copy once it answers.
		must(t, err)
		queues++
	}
	for queues <= manyCopies {
		declare()
	}
	eventually(t, "it has three cells for queues", func() bool { return further() == 3 })
	declare()
	grown(conn)
	must(t, conn.Close())
	stop()
	awaitEnd()
	found, err := Inspect(cfg.DataDir)
	if cause := context.Cause(ended); cause != context.Canceled || err != nil || len(found.Replicas) < queues {
		t.Errorf("it stopped with %v, and has %d of %d copies: %v", cause, len(found.Replicas), queues, err)
	}
}
