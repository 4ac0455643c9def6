package trunk_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/net/transport"
	"github.com/drover-mq/drover/internal/net/trunk"
)

const (
	flight = 200 * time.Microsecond
	ride   = 12 * time.Millisecond
)

type cell struct {
	*peer.Mesh
	loop   *virtual.Loop
	events []peer.Event
	got    []string
}

// machine has three further cells, and counts what its trunks do.
type machine struct {
	cells         []*cell
	port          *memnet.Port
	writes, drops int
}

func (m *machine) Send(addr string, lane transport.Lane, bundle []byte, splices []wire.Splice) {
	m.writes++
	m.port.Send(addr, lane, bundle, splices)
}

func (m *machine) Drop(string) { m.drops++ }

type reader struct{ *trunk.Hub }

func (reader) ReceivePooled(_, _ []byte) {}

type world struct {
	*virtual.World
	net *memnet.Net
}

func (w world) start(name string, id ident.Machine) *machine {
	m := &machine{port: w.net.Listen(w.NewLoop(), trunk.Endpoint.Address(name))}
	hub := trunk.NewHub(w.Now, m)
	m.port.Receiver = reader{hub}
	for number := ident.Cell(1); number <= 3; number++ {
		c, store, addr := &cell{loop: w.NewLoop()}, memnet.NewStore(), number.Address(name)
		if _, err := peer.Identify(store, addr, id, w.Rand()); err != nil {
			panic(err)
		}
		c.Mesh, _ = w.net.Mesh(c.loop, store, 1, peer.Options{Addr: addr, Trunks: hub, Ride: ride})
		c.UseTrunks(true)
		c.Subscribe(func(_ ident.Node, e peer.Event) { c.events = append(c.events, e) })
		c.Handle(peer.Raft, func(_ ident.Node, msg []byte) { c.got = append(c.got, string(msg)) })
		m.cells = append(m.cells, c)
	}
	return m
}

// pair returns two machines. Each cell of the first watches each of the second.
func pair() (w world, a, b *machine) {
	w.World = virtual.NewWorld(1)
	w.net = memnet.New(w.World)
	w.net.Delay = func(_, _ string) time.Duration { return flight }
	a, b = w.start("a", 3), w.start("b", 5)
	for _, from := range a.cells {
		for _, to := range b.cells {
			from.Learn(to.Self(), to.Addr())
			from.Watch(to.Self())
		}
	}
	w.RunFor(3 * time.Second)
	for _, c := range slices.Concat(a.cells, b.cells) {
		c.events = nil
	}
	a.writes = 0
	return w, a, b
}

func TestALoneMessageDoesNotWait(t *testing.T) {
	w, a, b := pair()
	for i := range 100 {
		a.cells[0].Send(b.cells[1].Self(), peer.Raft, []byte("m"))
		if w.RunFor(flight + 10*time.Microsecond); len(b.cells[1].got) != i+1 {
			t.Fatalf("message %d has not arrived", i)
		}
	}
}

func TestCellsShareWritesOnASlowNetworkAndKeepTheirOrder(t *testing.T) {
	w, a, b := pair()
	w.net.Delay = func(_, _ string) time.Duration { return 5 * time.Millisecond }
	var want []string
	for i := range 1000 {
		body := bytes.Repeat([]byte{byte(i)}, []int{10, 100, 600}[i%3])
		if i%250 == 0 {
			body = bytes.Repeat(body, 500)
		}
		want = append(want, fmt.Sprint(i)+string(body))
		for j, from := range a.cells {
			from.SendWithBody(b.cells[(j+1)%3].Self(), peer.Raft, body, fmt.Append(nil, i))
			b.cells[(j+1)%3].Send(from.Self(), peer.Raft, []byte("answer"))
			w.RunFor(time.Millisecond / 3)
		}
	}
	if a.writes > 300 {
		t.Errorf("3,000 messages took %d writes", a.writes)
	}
	w.RunFor(20 * time.Millisecond)
	for _, to := range b.cells {
		if !slices.Equal(to.got, want) || len(to.events) > 0 {
			t.Errorf("%s got %d messages, or others than were sent, and the events %v", to.Addr(), len(to.got), to.events)
		}
	}
}

func TestAMessageAtEaseLeavesWithASiblingsOrAfterItsRide(t *testing.T) {
	w, a, b := pair()
	to := b.cells[0]
	for _, end := range []func(){
		func() { a.cells[1].Send(b.cells[2].Self(), peer.Raft, []byte("hurried")) },
		func() { a.cells[0].Hurry(to.Self()) },
		func() { w.RunFor(ride - time.Millisecond) },
	} {
		to.got = nil
		a.cells[0].SendSoon(to.Self(), peer.Raft, []byte("at ease"))
		if w.RunFor(time.Millisecond); len(to.got) != 0 {
			t.Fatal("it did not wait")
		}
		end()
		if w.RunFor(2 * flight); len(to.got) != 1 {
			t.Error("it still waits")
		}
	}
}

// Heartbeats wait for a ride both ways.
func TestTheWaitInATrunkIsNoPartOfARoundTrip(t *testing.T) {
	w, a, b := pair()
	w.RunFor(20 * time.Second)
	if took := a.cells[0].RoundTrip(b.cells[0].Self()); took < flight || took > 3*flight {
		t.Errorf("a round trip seems to take %v", took)
	}
}

func TestACellThatStandsStillHoldsUpNoSibling(t *testing.T) {
	w, a, b := pair()
	a.cells[0].SendSoon(b.cells[1].Self(), peer.Raft, []byte("left behind"))
	w.RunFor(time.Millisecond)
	a.cells[0].loop.Pause()
	b.cells[0].loop.Pause()
	b.cells[0].Handle(peer.Raft, func(ident.Node, []byte) { b.cells[0].got = append(b.cells[0].got, "") })
	const sent = 300
	for body, i := make([]byte, 1<<20), 0; i < sent; i++ {
		a.cells[1].SendWithBody(b.cells[0].Self(), peer.Raft, body)
		a.cells[1].Send(b.cells[1].Self(), peer.Raft, []byte("m"))
		if w.RunFor(2 * flight); len(b.cells[1].got) != i+2 {
			t.Fatalf("message %d has not arrived", i)
		}
	}
	b.cells[0].loop.Resume()
	w.RunFor(time.Second)
	if kept := len(b.cells[0].got); kept < 200 || kept == sent {
		t.Errorf("%d MiB waited for the cell", kept)
	}
	if !slices.Contains(a.cells[1].events, peer.Reset) || !slices.Contains(b.cells[0].events, peer.Reset) {
		t.Errorf("of the loss, the sender heard %v and the receiver %v", a.cells[1].events, b.cells[0].events)
	}
}

func TestATrunkIsDialledAgainOnlyIfItWorksForNoCell(t *testing.T) {
	w, a, b := pair()
	b.cells[0].loop.Kill()
	w.RunFor(30 * time.Second)
	if from := a.cells[0]; a.drops != 0 || !slices.Equal(from.events, []peer.Event{peer.Down}) {
		t.Errorf("beside one dead cell there were %d redials, and the events %v", a.drops, from.events)
	}
	w.net.Lose = func(_, _ string) bool { return true }
	if w.RunFor(30 * time.Second); a.drops < 3 || a.drops > 15 {
		t.Errorf("a cut of 30 s brought %d redials", a.drops)
	}
}

func TestEveryCellLearnsAtOnceThatAMachineRefuses(t *testing.T) {
	w, a, b := pair()
	b.port.Close()
	a.cells[0].Send(b.cells[0].Self(), peer.Raft, []byte("m"))
	w.RunFor(2 * flight)
	for _, from := range a.cells {
		if slices.ContainsFunc(b.cells, func(to *cell) bool { return !from.Refuses(to.Self()) }) {
			t.Errorf("%s has only heard %v", from.Addr(), from.events)
		}
	}
}

type sink struct{ bytes int }

func (s *sink) ReceiveLate(frame []byte, waited time.Duration) {
	if s.bytes += len(frame); waited < 0 {
		panic(waited)
	}
}

func (*sink) Broken(string, bool) {}

func FuzzBundle(f *testing.F) {
	for _, seed := range []string{"", "\x00\x00\x00\x09\x01\x02\x01m", "\x00\x00\x00\x01\x01\x02\x01m", "\x00\x00\x00\x09\xff\x00\x01m", "\x00\x00\x00\x09\x01\x00\x7fm"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, bundle []byte) {
		w, got := virtual.NewWorld(1), new(sink)
		hub := trunk.NewHub(w.Now, nil)
		hub.Open("a/1", w.NewLoop(), got)
		hub.Receive(bundle)
		if w.RunFor(time.Millisecond); got.bytes > len(bundle) {
			t.Errorf("%d bytes came out of %d", got.bytes, len(bundle))
		}
	})
}
