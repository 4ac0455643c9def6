package peer_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
)

type node struct {
	*peer.Mesh
	store   *memnet.Store
	disk    *trust.Disk
	loop    *virtual.Loop
	port    *memnet.Port
	events  []peer.Event
	got     []string
	oldDisk bool
	foreign bool
}

type world struct {
	*virtual.World
	net *memnet.Net
}

func (w world) start(addr string, s *memnet.Store, cluster ident.Cluster) *node {
	n := &node{store: s, loop: w.NewLoop()}
	var options peer.Options
	options, n.disk = w.net.Begin(n.loop, s, peer.Options{
		Addr: addr, OnOldDisk: func(ident.Node) { n.oldDisk = true }, OnForeign: func(string, ident.Cluster) { n.foreign = true },
	})
	n.disk.Synced()
	n.Mesh, n.port = w.net.Mesh(n.loop, s, cluster, options)
	n.Subscribe(func(_ ident.Node, e peer.Event) { n.events = append(n.events, e) })
	n.Handle(peer.Raft, func(_ ident.Node, msg []byte) { n.got = append(n.got, string(msg)) })
	return n
}

func (n *node) kill() {
	n.loop.Kill()
	n.port.Close()
}

// pair returns two nodes, of which the first watches the second.
func pair() (w world, a, b *node) {
	w.World = virtual.NewWorld(1)
	w.net = memnet.New(w.World)
	a, b = w.start("a", memnet.NewStore(), 1), w.start("b", memnet.NewStore(), 1)
	a.Learn(b.Self(), "b")
	a.Watch(b.Self())
	w.RunFor(2 * time.Second)
	a.events, b.events = nil, nil
	return w, a, b
}

func TestEveryKindOfFailureLooksLikeOne(t *testing.T) {
	lose := func(sender string) func(world, *node, bool) {
		return func(w world, _ *node, on bool) {
			w.net.Lose = func(from, _ string) bool { return on && from == sender }
		}
	}
	for name, fault := range map[string]func(w world, b *node, on bool){
		"it cannot hear":  lose("a"),
		"it is not heard": lose("b"),
		"its disk stalls": func(_ world, b *node, on bool) { b.store.Stall = map[bool]time.Duration{true: time.Minute}[on] },
		"it is paused":    func(_ world, b *node, on bool) { map[bool]func(){true: b.loop.Pause, false: b.loop.Resume}[on]() },
	} {
		w, a, b := pair()
		fault(w, b, true)
		if w.RunFor(1600 * time.Millisecond); a.Alive(b.Self()) {
			t.Errorf("%s: still alive", name)
		}
		fault(w, b, false)
		if w.RunFor(time.Second); !a.Heard(b.Self()) {
			t.Errorf("%s: did not come back", name)
		}
	}
}

func TestANodeThatWasPausedSuspectsNobody(t *testing.T) {
	w, a, _ := pair()
	a.loop.Pause()
	w.RunFor(10 * time.Second)
	a.loop.Resume()
	if w.RunFor(5 * time.Second); slices.Contains(a.events, peer.Down) {
		t.Error("it took its own silence for its peer's")
	}
}

func TestBothEndsHearOfALostFrame(t *testing.T) {
	w, a, b := pair()
	w.net.Lose = func(string, string) bool { return true }
	a.Send(b.Self(), peer.Raft, []byte("lost"))
	w.RunFor(0)
	w.net.Lose = nil
	a.Send(b.Self(), peer.Raft, []byte("ke"), []byte("pt"))
	w.RunFor(10 * time.Millisecond)
	if !slices.Equal(b.got, []string{"kept"}) || !slices.Contains(a.events, peer.Reset) || !slices.Contains(b.events, peer.Reset) {
		t.Errorf("got %q, with events %v and %v", b.got, a.events, b.events)
	}
}

func TestOldDisksAreToldFromCrashes(t *testing.T) {
	for name, test := range map[string]struct {
		restartsAfterCopy int
		writesAfterCopy   uint64
		// A run that has found its disk old ends, unless it began in doubt after the loss.
		old, ends bool
	}{
		"a crash":                        {0, 0, false, false},
		"a copy taken while it ran":      {0, 1, true, false},
		"a copy from the run before":     {1, 0, true, true},
		"a copy from several runs since": {3, 5, true, true},
	} {
		w, a, b := pair()
		copied := &memnet.Store{Values: maps.Clone(b.store.Values), Synced: b.store.Synced}
		for range test.restartsAfterCopy {
			b.kill()
			b = w.start("b", b.store, 1)
			w.RunFor(2 * time.Second)
		}
		b.store.Synced += test.writesAfterCopy
		w.RunFor(2 * time.Second)
		// The peer restarts too, the machine reboots, and the old disk writes past its mark.
		clear(w.net.Memory("b"))
		a.kill()
		b.kill()
		a, b = w.start("a", a.store, 1), w.start("b", copied, 1)
		copied.Synced += 100
		b.Learn(a.Self(), "a")
		b.Watch(a.Self())
		w.RunFor(time.Second)
		old := b.oldDisk || b.disk.Of(ident.MetaGroup).Level == trust.Old
		if old != test.old || b.oldDisk != test.ends || b.Marks.Vouched(a.Self()) == test.ends || a.oldDisk {
			t.Errorf("%s: found old %v, vouched for %v, ended %v", name, old, b.Marks.Vouched(a.Self()), b.oldDisk)
		}
	}
}

func TestAnotherClusterIsTurnedAway(t *testing.T) {
	w, a, _ := pair()
	other := w.start("c", memnet.NewStore(), 2)
	other.SendAddr("a", peer.Raft, []byte("hello"))
	if w.RunFor(time.Second); len(a.got) > 0 || !other.foreign || a.foreign {
		t.Errorf("delivered %q; told the sender %v", a.got, other.foreign)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte("\x00\x01\x01\x00\x00\x00\x00\x00\x00\x00someone!\x00\x00\x00\x00\x00\x00\x00\x00\x01b\x01\x01\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02hi"))
	f.Add([]byte("\x01\x00a relay.someone!\x01b\x00"))
	f.Fuzz(func(_ *testing.T, frame []byte) {
		w, a, _ := pair()
		a.Receive(frame)
		w.RunFor(time.Second)
	})
}

// The end of its last sync is among the events that it has yet to take.
func TestANodeThatSaysThatItIsBehindIsAwaitedAndDoesNotBlameItsDisk(t *testing.T) {
	w, a, b := pair()
	began := w.Now()
	b.loop.InBreaks(func(waited time.Duration) {
		b.store.Stall = w.Now() - began
		b.SayBehind(waited)
	})
	b.loop.Swamp(time.Minute, 100*time.Millisecond)
	if w.RunFor(4 * time.Second); !a.Heard(b.Self()) || len(a.events) > 0 {
		t.Errorf("it was given up: %v", a.events)
	}
	if w.RunFor(2 * time.Second); a.Alive(b.Self()) {
		t.Error("it is still awaited")
	}
}
