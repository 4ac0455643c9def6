package salvage

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/server/core"
)

const fileBlocks = 64

type ignored struct{}

func (ignored) Confirm(uint64, error) {}

// stoppedNode returns the disk of a lone node whose queue "orders" holds some messages.
func stoppedNode(t *testing.T, count, padding int, idle time.Duration) (*memdisk.Disk, []string) {
	w, d := virtual.NewWorld(1), memdisk.New()
	l := w.NewLoop()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	port := memnet.New(w).Listen(l, "n0")
	var c *core.Core
	c, err := core.Open(l, d, port, core.Config{
		Name: "n0", Rack: "r0", Addr: "n0", SegmentBytes: 64 << 10, FileBlocks: fileBlocks, Log: slog.New(slog.DiscardHandler), OnFatal: must,
		OnStart: func() { c.Init(meta.User{Name: "admin"}, func(_ bool, err error) { must(err) }) },
	})
	must(err)
	w.RunFor(5 * time.Second)
	var q *session.Queue
	l.Post(func() {
		c.Feed.Do(meta.DeclareQueue{VHost: "/", Name: "orders", Durable: true}, func(r meta.Result, err error) {
			must(err)
			q = c.Sessions.Queue(r.Queue.Group, r.Queue.Desired)
		})
	})
	w.RunFor(time.Second)
	var bodies []string
	for i := range count {
		bodies = append(bodies, fmt.Sprintf("<%d>%s", i, strings.Repeat(".", padding)))
		m := amqp.NewMessage("shop", "paid", nil, []byte(bodies[i]))
		l.Post(func() { q.Publish(m, len(bodies[i]), queue.Terms{}, ignored{}, uint64(i)) })
		w.RunFor(10 * time.Millisecond)
	}
	w.RunFor(idle)
	l.Kill()
	return d, bodies
}

func salvaged(t *testing.T, d *memdisk.Disk) (bodies []string, tally Tally) {
	t.Helper()
	tallies, err := Read(d, fileBlocks, Filter{}, func(m *Message) error {
		if m.Exchange != "shop" || m.RoutingKey != "paid" {
			t.Errorf("salvaged %+v", m)
		}
		bodies = append(bodies, string(m.Body))
		return nil
	})
	if err != nil || len(tallies) != 1 {
		t.Fatalf("got %v and %v", tallies, err)
	}
	return bodies, tallies[0]
}

func flip(d *memdisk.Disk, text string) {
	for _, spot := range d.Find([]byte(text)) {
		d.Inflict(memdisk.LostWrite, spot, len(text), nil)
	}
}

func TestEveryMessageIsSalvagedInOrder(t *testing.T) {
	for _, padding := range []int{0, 20 << 10} { // The larger go to cold files.
		d, want := stoppedNode(t, 300, padding, time.Minute)
		if got, tally := salvaged(t, d); !slices.Equal(got, want) || tally != (Tally{"/", "orders", tally.Group, 300, 0, 0, false, tally.Term, tally.LastEntry}) {
			t.Errorf("with %d bytes each, got %d messages and %+v", padding, len(got), tally)
		}
	}
}

func TestACopyThatStoppedEarlierIsSeenToEndEarlier(t *testing.T) {
	for _, idle := range []time.Duration{0, time.Minute} {
		first, _ := stoppedNode(t, 200, 0, idle)
		second, _ := stoppedNode(t, 300, 0, idle)
		_, earlier := salvaged(t, first)
		if _, later := salvaged(t, second); earlier.Term == 0 || later.Term != earlier.Term || later.LastEntry < earlier.LastEntry+100 {
			t.Errorf("after 200 messages %+v, and after 300 %+v", earlier, later)
		}
	}
}

func TestARoutingKeyThatIsNotUTF8ComesThroughTheFile(t *testing.T) {
	const exchange, key = "\xfex", "\xff\x01k"
	var written, read Message
	written.fill(amqp.NewMessage(exchange, key, nil, nil))
	line, err := json.Marshal(written)
	if err := errors.Join(err, json.Unmarshal(line, &read)); err != nil {
		t.Fatal(err)
	}
	if read.restoreAddress(); read.Exchange != exchange || read.RoutingKey != key {
		t.Errorf("%s became %+v", line, read)
	}
	read.RoutingKey = "edited"
	if read.restoreAddress(); read.RoutingKey != "edited" {
		t.Errorf("an edit gives %q", read.RoutingKey)
	}
}

func TestADamagedEntryCostsOnlyItsOwnMessages(t *testing.T) {
	d, want := stoppedNode(t, 20, 0, time.Second)
	flip(d, "<7>")
	if got, tally := salvaged(t, d); !slices.Equal(got, slices.Delete(want, 7, 8)) || tally.LostEntries != 1 {
		t.Errorf("got %q and %+v", got, tally)
	}
}

func TestDamageBesideTheHeadOfAPageCostsOnlyItsBlock(t *testing.T) {
	d, want := stoppedNode(t, 300, 20<<10, time.Minute)
	heads := slices.DeleteFunc(d.Find([]byte("page")), func(s memdisk.Spot) bool { return !strings.Contains(s.Name, "cold") })
	for _, spot := range heads {
		spot.Offset += 3000
		d.Inflict(memdisk.LostWrite, spot, 100, nil)
	}
	if got, tally := salvaged(t, d); len(heads) == 0 || len(got) != len(want)-len(heads) || tally.Unreadable != len(heads) {
		t.Errorf("with %d damaged blocks, got %d messages and %+v", len(heads), len(got), tally)
	}
}

func TestColdFilesAreSalvagedWithoutTheLog(t *testing.T) {
	d, want := stoppedNode(t, 300, 20<<10, time.Minute)
	names, _ := d.List("wal")
	for _, name := range names {
		_ = d.Remove("wal/" + name) // The directory of the cold files refuses.
	}
	if got, tally := salvaged(t, d); len(got) < 200 || !slices.Equal(got, want[:len(got)]) || tally.Queue != "" {
		t.Errorf("got %d messages and %+v", len(got), tally)
	}
}

// rottenFolder cannot list its cold files.
type rottenFolder struct{ *memdisk.Disk }

func (d rottenFolder) List(dir string) ([]string, error) {
	if dir == cold.Directory {
		return nil, syscall.EBADMSG
	}
	return d.Disk.List(dir)
}

func TestTheLogIsSalvagedBesideARottenFolderOfColdFiles(t *testing.T) {
	d, bodies := stoppedNode(t, 25, 10, 0)
	tallies, err := Read(rottenFolder{d}, fileBlocks, Filter{}, func(*Message) error { return nil })
	if !errors.Is(err, ErrNoColdFiles) || len(tallies) != 1 || tallies[0].Salvaged != len(bodies) {
		t.Errorf("it has found %+v: %v", tallies, err)
	}
}
