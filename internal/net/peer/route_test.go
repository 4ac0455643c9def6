package peer_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
)

// downMemory is the longest of the mesh's timers.
const downMemory = time.Minute

// group starts nodes "0", "1" and so on, which know each other's addresses. Each
// watches the first few, as all nodes watch the metadata's voters.
func group(size, watched int) (w world, nodes []*node) {
	w, _, _ = pair()
	for i := range size {
		nodes = append(nodes, w.start(strconv.Itoa(i), memnet.NewStore(), 1))
	}
	for _, n := range nodes {
		for i, other := range nodes {
			n.Learn(other.Self(), other.Addr())
			if i < watched {
				n.Watch(other.Self())
			}
		}
	}
	w.RunFor(2 * time.Second)
	for _, n := range nodes {
		n.events = nil
	}
	return w, nodes
}

// cut loses what goes over the given links, each written as "from>to".
func (w world) cut(links ...string) {
	w.net.Lose = func(from, to string) bool { return slices.Contains(links, from+">"+to) }
}

// arrives reports whether a message that is sent now gets there.
func (w world) arrives(from, to *node) bool {
	text := fmt.Sprint("at ", w.Now())
	from.Send(to.Self(), peer.Raft, []byte(text))
	w.RunFor(10 * time.Millisecond)
	return slices.Contains(to.got, text)
}

func TestABrokenLinkIsBypassedBeforeAnyoneSeemsDead(t *testing.T) {
	for name, links := range map[string][]string{
		"both ways":                    {"0>1", "1>0"},
		"there":                        {"0>1"},
		"back":                         {"1>0"},
		"each way needs its own relay": {"0>1", "1>0", "0>3", "2>0"},
	} {
		for offset := time.Duration(0); offset < 250*time.Millisecond; offset += 10 * time.Millisecond {
			expectBypass(t, fmt.Sprint(name, " at ", offset), offset, links)
		}
	}
}

func expectBypass(t *testing.T, name string, offset time.Duration, links []string) {
	w, nodes := group(4, 4)
	a, b := nodes[0], nodes[1]
	w.RunFor(offset)
	w.cut(links...)
	w.RunFor(time.Second)
	if !w.arrives(a, b) || !w.arrives(b, a) {
		t.Errorf("%s: no route after a second", name)
	}
	w.RunFor(downMemory + 5*time.Second)
	if slices.Contains(a.events, peer.Down) || slices.Contains(b.events, peer.Down) {
		t.Errorf("%s: the events are %v and %v", name, a.events, b.events)
	}

	w.cut()
	w.RunFor(2 * time.Second)
	w.net.NoRelays = true
	if !w.arrives(a, b) || !w.arrives(b, a) {
		t.Errorf("%s: still relayed 2 s after the heal", name)
	}
}

func TestMessagesKeepTheirOrderOrTheGapIsReported(t *testing.T) {
	w, nodes := group(3, 3)
	a, b := nodes[0], nodes[1]
	w.net.Delay = func(_, to string) time.Duration { // The detour is slow, so the direct link overtakes it.
		return map[bool]time.Duration{true: 20 * time.Millisecond, false: time.Millisecond}[to == "2"]
	}
	next, reported := 0, false
	b.Subscribe(func(n ident.Node, e peer.Event) { reported = reported || n == a.Self() && e == peer.Reset })
	b.Handle(peer.Raft, func(_ ident.Node, msg []byte) {
		number, _ := strconv.Atoi(string(msg))
		if number < next || number > next && !reported {
			t.Fatalf("got %d in place of %d; a gap was reported: %v", number, next, reported)
		}
		next, reported = number+1, false
	})
	const count = 12000
	for i := range count {
		if i%4000 == 0 {
			w.cut("0>1")
		} else if i%4000 == 2000 {
			w.cut()
		}
		a.Send(b.Self(), peer.Raft, []byte(strconv.Itoa(i)))
		w.RunFor(time.Millisecond)
	}
	if w.RunFor(time.Second); next != count {
		t.Errorf("the last to arrive was %d", next-1)
	}
}

func TestARelayThatDiesIsReplaced(t *testing.T) {
	w, nodes := group(4, 4)
	a, b := nodes[0], nodes[1]
	w.cut("0>1", "1>0", "0>3", "1>3")
	w.RunFor(3 * time.Second)
	w.cut("0>1", "1>0")
	w.RunFor(3 * time.Second)
	nodes[2].kill()
	if w.RunFor(time.Second); !w.arrives(a, b) || !w.arrives(b, a) {
		t.Error("no route after a second")
	}
}

func TestALinkThatRefusesConnectionsIsBypassedToo(t *testing.T) {
	w, nodes := group(3, 3)
	a, b := nodes[0], nodes[1]
	w.net.Lose = func(from, to string) bool {
		refused := from == "0" && to == "1"
		if refused {
			a.loop.Post(func() { a.Broken("1", true) })
		}
		return refused
	}
	w.RunFor(time.Second)
	a.events = nil
	if w.RunFor(time.Minute); !w.arrives(a, b) || len(a.events) > 0 {
		t.Errorf("the events after a second are %v", a.events)
	}
}

func TestABridgeIsFoundThatTheNodeHasNeverSpokenTo(t *testing.T) {
	w, nodes := group(48, 5)
	lonely, bridge := nodes[20], nodes[40]
	w.net.Lose = func(from, to string) bool {
		return from == lonely.Addr() && to != bridge.Addr() || to == lonely.Addr() && from != bridge.Addr()
	}
	w.RunFor(1500 * time.Millisecond)
	for _, voter := range nodes[:5] {
		if !w.arrives(lonely, voter) || !w.arrives(voter, lonely) {
			t.Errorf("no route to %s", voter.Addr())
		}
	}
}

func TestTheOnlyRelayMayBeOneThatTheNodeNeitherWatchesNorHears(t *testing.T) {
	for relay := 2; relay < 7; relay++ {
		w, nodes := group(7, 1)
		voter, lonely, back := nodes[0], nodes[1], nodes[2+relay%5]
		w.net.Lose = func(from, to string) bool {
			return from == lonely.Addr() && to != nodes[relay].Addr() || to == lonely.Addr() && from != back.Addr()
		}
		if w.RunFor(2 * time.Second); !w.arrives(lonely, voter) || !w.arrives(voter, lonely) {
			t.Errorf("no route out through %d and back through %s", relay, back.Addr())
		}
	}
}

func TestADoubtFindsARouteToANodeThatNobodyWatches(t *testing.T) {
	w, nodes := group(8, 5)
	a, b := nodes[6], nodes[7]
	w.cut("6>7", "7>6")
	a.Send(b.Self(), peer.Raft, []byte("lost"))
	a.Doubt(b.Self())
	if w.RunFor(time.Second); !slices.Contains(a.events, peer.Reset) || !w.arrives(a, b) || !w.arrives(b, a) {
		t.Errorf("the events are %v", a.events)
	}
}

// A client may need one idle link after another, and their searches must not add up to seconds.
func TestANodeThatNeedsARelayTriesItAtOnceForAnIdleLink(t *testing.T) {
	w, nodes := group(8, 5)
	a, behind, beside := nodes[5], nodes[6], nodes[7]
	w.cut("5>0", "0>5", "5>6", "6>5")
	w.RunFor(2 * time.Second)
	a.Watch(behind.Self())
	a.Watch(beside.Self())
	if w.RunFor(400 * time.Millisecond); !w.arrives(a, behind) || !w.arrives(behind, a) {
		t.Error("no route after 400 ms")
	}
	if slices.Contains(a.Detours(0), beside.Self()) || len(beside.Detours(0)) > 0 {
		t.Error("a link that works is bypassed")
	}
}

func TestASilentNodeIsDownWithin800ms(t *testing.T) {
	for offset := time.Duration(0); offset < 250*time.Millisecond; offset += 10 * time.Millisecond {
		w, nodes := group(6, 6)
		w.RunFor(offset)
		nodes[0].loop.Pause()
		w.RunFor(810 * time.Millisecond)
		for _, n := range nodes[1:] {
			if n.Alive(nodes[0].Self()) {
				t.Fatalf("offset %v: still alive to %s", offset, n.Addr())
			}
		}
	}
}

// Delays grow as a queue does, then swing between nothing and seconds.
func TestANodeThatIsOnlySlowStaysAlive(t *testing.T) {
	w, nodes := group(6, 6)
	began := w.Now()
	w.net.Delay = func(_, to string) time.Duration {
		if to != "0" {
			return time.Millisecond
		}
		return time.Duration(w.Rand().Int64N(int64(min(w.Now()-began, 3*time.Second)/2 + 1)))
	}
	w.RunFor(time.Minute)
	for _, n := range nodes {
		if slices.Contains(n.events, peer.Down) {
			t.Errorf("%s took a peer for dead", n.Addr())
		}
	}
}

func TestSearchesCostAFixedAmountHoweverManyHaveDied(t *testing.T) {
	w, nodes := group(400, 1) // The first node has a link with each, as the metadata leader has.
	for _, n := range nodes {
		nodes[0].Watch(n.Self())
	}
	w.RunFor(2 * time.Second)
	for _, n := range nodes[200:] {
		n.loop.Pause()
	}
	probes := 0
	w.net.Lose = func(from, to string) bool {
		if relay, _ := strconv.Atoi(from); relay > 0 && to != "0" {
			probes++
		}
		return false
	}
	if w.RunFor(20 * time.Second); probes > 128+20*50 {
		t.Errorf("%d probes in 20 s", probes)
	}
}
