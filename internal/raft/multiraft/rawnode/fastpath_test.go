package rawnode

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
)

var histories = flag.Uint64("histories", 500, "how many random histories to compare the fast path with the library in")

// testLog has the entries after evicted in its cache.
type testLog struct {
	*raft.MemoryStorage
	evicted uint64
}

func (l *testLog) Peek(index uint64) (raftpb.Entry, bool) {
	entries, err := l.Entries(index, index+1, 0)
	if err != nil || index <= l.evicted {
		return raftpb.Entry{}, false
	}
	return entries[0], true
}

// twin is one replica twice. One node never sleeps, and the other does whenever it can. Both get the same inputs.
type twin struct {
	id            uint64
	awake, drowsy *Node
	log           *testLog
	config        member.Config
	hard          raftpb.HardState
	applied       uint64
	unsynced      [][]raftpb.Message
}

// twins is a group whose messages may be late, lost, repeated or out of order, and whose writes take any time.
type twins struct {
	*testing.T
	seed    uint64
	random  *rand.Rand
	all     []*twin
	network []raftpb.Message
	// fast counts the inputs that the fast path took, by type, and replays the wakes in mid-step, by role.
	fast    map[raftpb.MessageType]int
	replays map[raft.StateType]int
}

func newTwins(t *testing.T, seed uint64, voters int) *twins {
	wire.PoisonReturned()
	g := &twins{T: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), fast: map[raftpb.MessageType]int{}, replays: map[raft.StateType]int{}}
	for range voters {
		g.create(member.Initial([]ident.Node{1, 2, 3, 4, 5}[:voters]), 1, 1)
	}
	return g
}

func (g *twins) create(c member.Config, index, term uint64) *twin {
	w := &twin{id: uint64(len(g.all) + 1), log: &testLog{MemoryStorage: raft.NewMemoryStorage()}, config: c, applied: index, hard: raftpb.HardState{Term: term, Commit: index}}
	_ = w.log.ApplySnapshot(raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{Index: index, Term: term}})
	g.all = append(g.all, w)
	w.restart()
	return w
}

func (w *twin) restart() {
	c := Config{ID: ident.Replica(w.id), Log: w.log, HardState: w.hard, Applied: w.applied, Electorate: w.config, Logger: slog.New(slog.DiscardHandler), LendsData: true}
	w.awake, w.drowsy, w.unsynced = New(c), New(c), nil
	w.awake.Wake()
}

func (w *twin) leads() bool { return w.awake.Status().RaftState == raft.StateLeader }

func (g *twins) agree(w *twin, same bool, what string) {
	if !same {
		g.Fatalf("history %d, replica %d: the fast path differs from the library in %s", g.seed, w.id, what)
	}
}

func progressOf(n *Node) (all []tracker.Progress) {
	n.EachProgress(func(_ ident.Replica, p tracker.Progress) {
		all = append(all, tracker.Progress{Match: p.Match, Next: p.Next, State: p.State, MsgAppFlowPaused: p.MsgAppFlowPaused})
	})
	return all
}

// do gives an input to both nodes.
func (g *twins) do(w *twin, input func(*Node)) {
	f, taped := w.drowsy.fast, 0
	if f != nil {
		taped = len(f.inputs)
	}
	role := w.awake.Status().RaftState
	input(w.awake)
	input(w.drowsy)
	if now := w.drowsy.fast; now != nil && len(now.inputs) > taped {
		g.fast[now.inputs[taped].kind]++
	} else if taped > 0 && !w.drowsy.Dormant() {
		g.replays[role]++
	}
	if g.agree(w, w.awake.Status() == w.drowsy.Status(), "its status"); w.leads() {
		g.agree(w, slices.Equal(progressOf(w.awake), progressOf(w.drowsy)), "its progress")
	}
}

func (g *twins) step(m raftpb.Message) {
	if int(m.To) <= len(g.all) {
		g.do(g.all[m.To-1], func(n *Node) { lend(n, essence([]raftpb.Message{m})[0]) })
	}
}

// lend gives a node a message, and then overwrites the data of an append.
func lend(n *Node, m raftpb.Message) {
	if m.Type != raftpb.MsgApp || len(m.Entries) == 0 {
		n.Step(m)
		return
	}
	lent := slices.Clone(m.Entries)
	n.StepLent(m)
	for _, e := range lent {
		clear(e.Data)
	}
}

// essence copies what a caller reads of some messages.
func essence(messages []raftpb.Message) (copies []raftpb.Message) {
	for _, m := range messages {
		if Spurious(&m) {
			continue
		}
		if raft.IsLocalMsgTarget(m.To) {
			m.Term, m.Vote, m.Commit = 0, 0, 0
		}
		m.Entries, m.Responses = append([]raftpb.Entry(nil), m.Entries...), essence(m.Responses)
		for i := range m.Entries {
			m.Entries[i].Data = slices.Clone(m.Entries[i].Data)
		}
		copies = append(copies, m)
	}
	return copies
}

func sameMessage(a, b raftpb.Message) bool {
	first, _ := a.Marshal()
	second, _ := b.Marshal()
	return slices.Equal(first, second)
}

func readyOf(n *Node) (rd raft.Ready) {
	if n.HasReady() {
		all := n.Ready()
		rd = raft.Ready{SoftState: all.SoftState, HardState: all.HardState, Messages: essence(all.Messages)}
		Recycle(all.Messages)
	}
	return rd
}

func (g *twins) handle(w *twin) {
	rd, fast := readyOf(w.awake), readyOf(w.drowsy)
	g.agree(w, rd.HardState == fast.HardState && reflect.DeepEqual(rd.SoftState, fast.SoftState), "the states of a Ready")
	if !slices.EqualFunc(rd.Messages, fast.Messages, sameMessage) {
		g.agree(w, false, fmt.Sprintf("its messages:\n%+v\n%+v", fast.Messages, rd.Messages))
	}
	if !raft.IsEmptyHardState(rd.HardState) {
		w.hard = rd.HardState
	}
	for _, m := range rd.Messages {
		switch m.Type {
		case raftpb.MsgStorageAppend:
			_ = w.log.Append(m.Entries)
			w.unsynced = append(w.unsynced, m.Responses)
		case raftpb.MsgStorageApply:
			for _, e := range m.Entries {
				g.apply(w, e)
			}
			g.step(m.Responses[0])
		case raftpb.MsgTransferLeader: // A follower would pass it on.
		default:
			g.network = append(g.network, m)
		}
	}
	w.drowsy.Rest()
}

func (g *twins) apply(w *twin, e raftpb.Entry) {
	var cc raftpb.ConfChange
	if w.applied = e.Index; e.Type != raftpb.EntryConfChange || cc.Unmarshal(e.Data) != nil {
		return
	}
	next, err := w.config.Apply(member.ReadChange(wire.NewReader(cc.Context)))
	if err != nil {
		return
	}
	w.config = next
	var deposed []bool
	g.do(w, func(n *Node) { deposed = append(deposed, n.SetElectorate(next)) })
	if g.agree(w, deposed[0] == deposed[1], "whether it is deposed"); int(next.NextReplica) > len(g.all)+1 {
		g.do(g.create(next, e.Index, e.Term), func(n *Node) {
			n.OfferSnapshot(ident.Replica(w.awake.Status().Lead), w.hard.Term, raftpb.SnapshotMetadata{Index: e.Index, Term: e.Term}, next)
		})
	}
}

func (g *twins) sync(w *twin) {
	if len(w.unsynced) == 0 {
		return
	}
	responses := w.unsynced[0]
	w.unsynced = w.unsynced[1:]
	for _, m := range responses {
		if m.To == w.id {
			g.step(m)
		} else if m.To != raft.None {
			g.network = append(g.network, m)
		}
	}
}

func (g *twins) deliver(i int) {
	m := g.network[i]
	g.network = slices.Delete(g.network, i, i+1)
	g.step(m)
}

// advance does a random one of the things that are due, and reports whether any was.
func (g *twins) advance() bool {
	switch w := g.all[g.random.IntN(len(g.all))]; {
	case w.awake.HasReady() && g.random.IntN(4) > 0:
		g.handle(w)
	case len(g.network) > 0 && g.random.IntN(2) > 0:
		g.deliver(0)
	default:
		g.sync(w)
	}
	return len(g.network) > 0 || slices.ContainsFunc(g.all, func(w *twin) bool { return w.awake.HasReady() || len(w.unsynced) > 0 })
}

func (g *twins) settle() {
	for steps := 0; steps < 1000 && g.advance(); {
		steps++
	}
}

func (g *twins) propose(w *twin, propose func(*Node) error) {
	var errs []error
	g.do(w, func(n *Node) { errs = append(errs, propose(n)) })
	g.agree(w, errors.Is(errs[0], errs[1]), "whether it takes a proposal")
}

func (g *twins) change(w *twin, ch member.Change) (valid bool) {
	ch.Version, ch.Generation = w.config.Version, w.config.Generation
	if _, err := w.config.Apply(ch); err != nil || ch.Op == member.AddLearner && len(g.all) > 6 {
		return false
	}
	g.propose(w, func(n *Node) error { return n.ProposeChange(ch) })
	return true
}

func (g *twins) anybody() ident.Replica { return ident.Replica(1 + g.random.IntN(len(g.all))) }

func (g *twins) anybodyOrNone() ident.Replica { return ident.Replica(g.random.IntN(len(g.all) + 1)) }

// govern has a leader do one of the things that leaders do.
func (g *twins) govern(w *twin) {
	other, status := g.anybody(), w.awake.Status()
	switch g.random.IntN(10) {
	case 0:
		g.do(w, func(n *Node) { n.Transfer(other) })
	case 1:
		g.do(w, (*Node).CancelTransfer)
	case 2, 3:
		w.awake.EachProgress(func(to ident.Replica, p tracker.Progress) {
			if uint64(to) != w.id {
				g.network = append(g.network, raftpb.Message{Type: raftpb.MsgHeartbeat, From: w.id, To: uint64(to), Term: status.Term, Commit: min(p.Match, status.Commit)})
			}
		})
	case 4, 5:
		bytesMax := entryBytesMax
		if drawsAnySize := g.random.IntN(64) == 0 || g.seed%7 == 0; !drawsAnySize {
			bytesMax >>= 8
		}
		data := fmt.Appendf(make([]byte, g.random.IntN(2)*g.random.IntN(bytesMax)), "%d", g.random.Int())
		g.propose(w, func(n *Node) error { return n.Propose(data) })
	default:
		last, _ := w.log.LastIndex()
		for done := w.applied < last || w.awake.HasReady(); !done; {
			op := []member.Op{member.AddLearner, member.Promote, member.Demote, member.Remove, member.Adopt, member.Regroup}[g.random.IntN(6)]
			for range 8 {
				done = done || g.change(w, member.Change{Op: op, Node: 9, Replica: g.anybodyOrNone(), Successor: g.anybodyOrNone(), Voters: member.Set(g.random.IntN(32))})
			}
		}
	}
}

// disturb has something go wrong.
func (g *twins) disturb(w *twin) {
	other, term := g.anybody(), w.awake.Status().Term
	switch kind := g.random.IntN(17); {
	case kind < 6:
		g.do(w, []func(*Node){(*Node).Campaign, (*Node).ForgetLeader, (*Node).StepDown, (*Node).Abstain, (*Node).Wake, func(n *Node) { n.RaiseTerm(term + 1) }}[kind])
	case kind == 6:
		w.restart()
	case kind == 7:
		_ = w.log.Compact(w.applied)
	case kind == 8:
		w.log.evicted, _ = w.log.LastIndex()
	case kind == 16 && uint64(other) != w.id:
		last, _ := w.log.LastIndex() // A later leader has another entry there.
		g.step(raftpb.Message{Type: raftpb.MsgApp, From: uint64(other), To: w.id, Term: term + 2, Index: last, LogTerm: term + 1})
	case kind < 11 && uint64(other) != w.id:
		g.do(w, func(n *Node) { n.ReportUnreachable(other) })
	case len(g.network) == 0:
	case kind == 11:
		g.network = slices.DeleteFunc(g.network, func(m raftpb.Message) bool { return m.To == w.id })
	case kind == 12:
		g.network = append(g.network, g.network[0])
	default:
		g.deliver(g.random.IntN(len(g.network)))
	}
}

func (g *twins) play() {
	calm := 2 + g.random.IntN(12)
	for range 60 {
		w := g.all[g.anybody()-1]
		switch leader := slices.IndexFunc(g.all, (*twin).leads); {
		case g.random.IntN(calm) == 0:
			g.disturb(w)
		case w.leads():
			g.govern(w)
		case leader >= 0:
			g.govern(g.all[leader])
		default:
			g.do(w, (*Node).Campaign)
		}
		for steps := g.random.IntN(1 << g.random.IntN(9)); steps > 0 && g.advance(); {
			steps--
		}
		for _, w := range g.all {
			if len(w.unsynced) == 0 {
				w.drowsy.Sleep()
			}
		}
	}
	g.settle()
}

func TestTheFastPathDoesExactlyWhatTheLibraryDoes(t *testing.T) {
	fast, replays, count := map[raftpb.MessageType]int{}, map[raft.StateType]int{}, *histories
	if testing.Short() {
		count /= 5
	}
	for seed := range count {
		g := newTwins(t, seed, []int{3, 3, 3, 1, 5}[seed%5])
		g.fast, g.replays = fast, replays
		g.play()
	}
	if t.Log(fast, replays); len(fast) < 18 || len(replays) < 4 {
		t.Error("some kinds of input never took the fast path, or some roles never woke in mid-step")
	}
}

// busy has a leader propose without a pause, so that no member is ever at rest.
func (g *twins) busy(leader *twin, entries int) {
	for range entries {
		data := fmt.Appendf(nil, "%d", g.random.Int())
		g.propose(leader, func(n *Node) error { return n.Propose(data) })
		last, _ := leader.log.LastIndex()
		lags := func(w *twin) bool { return w.applied+4 < last || len(w.unsynced) > 4 }
		for steps := g.random.IntN(12); (steps > 0 || slices.ContainsFunc(g.all, lags)) && g.advance(); {
			steps--
		}
	}
}

func TestABusyGroupStaysOnTheFastPathAndWakesAsTheLibraryWouldBe(t *testing.T) {
	for seed := range uint64(300) {
		g := newTwins(t, seed, 3)
		leader := g.all[0]
		g.do(leader, (*Node).Campaign)
		g.settle()
		g.busy(leader, 2*entriesMax+g.random.IntN(20))
		for _, w := range g.all {
			if !w.drowsy.Dormant() {
				t.Fatalf("history %d has woken replica %d", seed, w.id)
			}
			g.do(w, (*Node).Wake)
		}
		g.busy(leader, 10)
		g.play()
	}
}

func TestAGroupIsBornMovesAndElectsWithoutWaking(t *testing.T) {
	for seed := range uint64(50) {
		g := newTwins(t, seed, 3)
		first, second := g.all[0], g.all[1]
		for _, act := range []func(){
			func() { g.do(first, (*Node).Campaign) },
			func() { g.propose(first, func(n *Node) error { return n.Propose([]byte("settings")) }) },
			func() { g.change(first, member.Change{Op: member.AddLearner, Node: 4}) },
			func() { g.change(first, member.Change{Op: member.Demote, Replica: 1, Successor: 4}) },
			func() { g.do(first, func(n *Node) { n.Transfer(2) }) },
			func() { g.change(second, member.Change{Op: member.Promote, Replica: 4}) },
			func() { g.change(second, member.Change{Op: member.Remove, Replica: 1}) },
			func() { g.do(g.all[3], (*Node).Campaign) },
		} {
			act()
			g.settle()
		}
		if newcomer := g.all[3]; !newcomer.leads() || len(newcomer.config.Members) != 3 {
			t.Fatalf("history %d ends with %+v", seed, newcomer.config)
		}
		if slices.ContainsFunc(g.all, func(w *twin) bool { return !w.drowsy.Dormant() }) {
			t.Fatalf("history %d has woken a node", seed)
		}
	}
}
