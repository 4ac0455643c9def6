package controller_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/controller"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/raft/member"
)

const repairAfter = 20 * time.Second

// rig runs real controllers, feeds and meshes. In place of Raft and the
// stewards it has one all-seeing step, which elects leaders where a majority
// can talk and moves a group once its leader has the record.
type rig struct {
	t     testing.TB
	world *virtual.World
	net   *memnet.Net
	hosts []*host
	byID  map[ident.Node]*host
	byNum map[ident.Group]*group

	founding []byte
	log      [][]byte // the metadata's committed entries
	lossRate float64
	// commitLag, if set, gives what the network adds to the time of a commit.
	commitLag func() time.Duration

	longestApply, longestTakeover time.Duration // in real time
}

type group struct {
	id     ident.Group
	config member.Config
	leader *host
	term   uint64
	// stopped says that its copies elect nobody, although their nodes run.
	stopped bool
	// waits says that its move never gets its turn.
	waits bool
	// terse says that its copies, as real ones, do not report merely because a record has come.
	terse bool
	// These are what its leader reports. Its size is 100 bytes more.
	bytes, growthBytes, load int64
	cramped, stalledBy       ident.Node
	published                uint64
}

// host is one machine. Its copies and store are its disk.
type host struct {
	// withholdsConfigs has it report as a real copy does that has only just missed its leader.
	withholdsConfigs bool

	r                    *rig
	name, rack           string
	claim                string // the name that it asks for, if that is not its address
	store                *memnet.Store
	copies               map[ident.Group]ident.Replica
	up, cut              bool
	diskBytes, usedBytes int64 // the latter besides its groups' bytes
	missingBytes         int64
	fetchIsStuck         bool
	clientLoad           int64
	handedTo             []ident.Replica
	keepsSpares          bool

	loop     *virtual.Loop
	feedLoop *slowLoop
	port     *memnet.Port
	mesh     *peer.Mesh
	feed     *feed.Client
	control  *controller.Controller
	machine  *controller.Machine
	applied  int
	leading  bool
	records  map[ident.Group]*meta.Queue
	sealed   ident.Group
}

func newRig(t testing.TB, seed uint64, nodes, racks int) *rig {
	return newRigUnder(version.Supported.Newest, t, seed, nodes, racks)
}

func newRigUnder(active version.Number, t testing.TB, seed uint64, nodes, racks int) *rig {
	w := virtual.NewWorld(seed)
	r := &rig{t: t, world: w, net: memnet.New(w), byID: map[ident.Node]*host{}, byNum: map[ident.Group]*group{}}
	r.net.Lose = func(from, to string) bool {
		return r.cut(from) || r.cut(to) || r.lossRate > 0 && w.Rand().Float64() < r.lossRate
	}
	for i := range nodes {
		r.add(fmt.Sprintf("r%d", i%racks))
	}
	w.RunFor(time.Second)
	first := r.hosts[0]
	self := meta.Node{ID: first.id(), Name: first.name, Rack: first.rack, Addr: first.name, Boot: first.mesh.Boot(), Versions: version.Supported}
	self.Versions.Newest = active
	r.founding = controller.InitialState(7, self, meta.User{Name: "admin"})
	first.mesh.SetCluster(7)
	r.found(ident.MetaGroup, []ident.Node{self.ID})
	first.feed.Bootstrapped()
	r.step()
	r.until("all nodes join", 5*time.Second, func() bool {
		return !slices.ContainsFunc(r.hosts, func(h *host) bool { return !h.feed.Synced() })
	})
	r.converge(5 * time.Second)
	return r
}

func (r *rig) cut(addr string) bool {
	i, _ := strconv.Atoi(strings.TrimPrefix(addr, "n"))
	return i < len(r.hosts) && r.hosts[i].cut
}

func (r *rig) add(rack string) *host {
	h := &host{r: r, name: fmt.Sprintf("n%d", len(r.hosts)), rack: rack}
	r.hosts = append(r.hosts, h)
	h.wipe()
	h.start()
	return h
}

func (h *host) id() ident.Node  { return h.mesh.Self() }
func (h *host) reachable() bool { return h != nil && h.up && !h.cut }

func (h *host) wipe() {
	if h.mesh != nil {
		delete(h.r.byID, h.id())
	}
	h.store, h.copies = memnet.NewStore(), map[ident.Group]ident.Replica{}
}

func (h *host) start() {
	h.up, h.loop, h.records, h.machine, h.leading = true, h.r.world.NewLoop(), map[ident.Group]*meta.Queue{}, nil, false
	h.mesh, h.port = h.r.net.Mesh(h.loop, h.store, 0, peer.Options{Addr: h.name})
	h.r.byID[h.id()] = h
	h.control = controller.New(h.loop, h.mesh, controller.Options{RepairAfter: repairAfter})
	h.feedLoop = &slowLoop{Loop: h.loop}
	h.feed = feed.New(h.feedLoop, h.mesh, h.store, feed.Options{Name: cmp.Or(h.claim, h.name), Rack: h.rack, Versions: version.Supported, Seeds: []string{"n0", "n1", "n9999"}})
	h.feed.SetRouters(func(meta.Exchange) feed.Router { return keys{} })
	h.feed.Start(h)
}

func (h *host) kill() {
	h.up = false
	h.loop.Kill()
	h.port.Close()
}

// keys is a feed.Router that counts bindings by key.
type keys map[string]int

func (k keys) Add(b meta.Binding)    { k[b.Key]++ }
func (k keys) Remove(b meta.Binding) { k[b.Key]-- }

func (r *rig) found(id ident.Group, initialMembers []ident.Node) {
	g := &group{id: id, config: member.Initial(initialMembers)}
	r.byNum[id] = g
	r.handOut(g)
}

func (r *rig) handOut(g *group) {
	for _, m := range g.config.Members {
		if h := r.byID[m.Node]; h.reachable() && h.copies[g.id] != m.Replica {
			h.copies[g.id] = m.Replica
			h.feed.Changed(g.id)
		}
	}
}

func (r *rig) step() {
	// A step visits every group, so the benchmark takes fewer of them.
	r.world.After(max(50*time.Millisecond, time.Duration(len(r.byNum))*4*time.Microsecond), r.step)
	for _, id := range slices.Sorted(maps.Keys(r.byNum)) {
		g := r.byNum[id]
		r.elect(g)
		if g.leader != nil {
			r.move(g)
			r.handOut(g)
		}
	}
	r.replicate()
}

func (r *rig) liveVoters(g *group) (live []*host) {
	for _, m := range g.config.Members {
		if h := r.byID[m.Node]; h.reachable() && h.copies[g.id] == m.Replica {
			live = append(live, h)
		}
	}
	if len(live) <= len(g.config.Members)/2 || g.stopped {
		return nil
	}
	return live
}

func (r *rig) elect(g *group) {
	live := r.liveVoters(g)
	if slices.Contains(live, g.leader) {
		return
	}
	if g.leader != nil && g.leader.up {
		g.leader.feed.Changed(g.id)
	}
	if g.leader = nil; len(live) > 0 {
		g.leader = live[0]
		g.term++
		g.leader.feed.Changed(g.id)
	}
}

func (r *rig) move(g *group) {
	q := g.leader.records[g.id]
	if q == nil || g.waits || q.Generation <= g.config.Generation {
		return
	}
	next := member.Config{Version: g.config.Version + 1, Generation: q.Generation, NextReplica: g.config.NextReplica}
	for _, m := range g.config.Members {
		if slices.Contains(q.Desired, m.Node) {
			next.Members = append(next.Members, m)
		}
	}
	for _, n := range q.Desired {
		if slices.ContainsFunc(next.Members, func(m member.Member) bool { return m.Node == n }) {
			continue
		}
		if !r.byID[n].reachable() {
			return
		}
		next.Members = append(next.Members, member.Member{Replica: next.NextReplica, Node: n, Voter: true})
		next.NextReplica++
	}
	g.config = next
	g.leader.feed.Changed(g.id)
	r.handOut(g)
	r.elect(g)
}

// replicate brings every reachable copy of the metadata up to date.
func (r *rig) replicate() {
	for _, h := range r.hosts {
		if !h.reachable() || h.copies[ident.MetaGroup] == 0 {
			continue
		}
		if h.machine == nil {
			h.machine, h.applied = h.control.Machine(h), 0
			state, err := meta.Restore(r.founding)
			if err != nil {
				r.t.Fatal(err)
			}
			h.machine.Restore(state)
		}
		leads := r.byNum[ident.MetaGroup].leader == h
		h.leading = h.leading && leads
		for ; h.applied < len(r.log); h.applied++ {
			began := time.Now()
			if h.machine.Apply(uint64(h.applied+1), r.log[h.applied]); h.leading {
				r.longestApply = max(r.longestApply, time.Since(began))
			}
		}
		h.leading = leads
		began := time.Now()
		h.machine.LeaderChanged()
		r.longestTakeover = max(r.longestTakeover, time.Since(began))
	}
}

// A host is a controller.Group. One that is cut off goes on believing that it leads.

func (h *host) Config() member.Config { return h.r.byNum[ident.MetaGroup].config }
func (h *host) Leading() bool         { return h.leading }
func (h *host) IsUpToDate() bool      { return true }
func (h *host) Poke()                 {}
func (h *host) Term() uint64          { return h.r.byNum[ident.MetaGroup].term }

func (h *host) HandOver(to ident.Replica) { h.handedTo = append(h.handedTo, to) }

func (h *host) Leader() ident.Node {
	if l := h.r.metaLeader(); l != nil && l != h {
		return l.id()
	}
	return 0
}

func (h *host) Propose(data []byte) error {
	term, delay := h.Term(), 2*time.Millisecond
	if h.r.commitLag != nil {
		delay += h.r.commitLag()
	}
	h.r.world.After(delay, func() {
		if g := h.r.byNum[ident.MetaGroup]; g.leader == h && g.term == term && slices.Contains(h.r.liveVoters(g), h) {
			h.r.log = append(h.r.log, data)
			h.r.replicate()
		} else {
			h.leading = h.leading && h.cut && g.leader != h
		}
	})
	return nil
}

// A host is a feed.Local too.

func (h *host) Groups() []ident.Group { return slices.Sorted(maps.Keys(h.copies)) }

func (h *host) Vitals() meta.Vitals {
	v := meta.Vitals{Copies: len(h.copies), Empty: len(h.copies) == 0}
	v.FetchIsStuck = h.fetchIsStuck
	v.Bytes, v.MissingBytes, v.ClientLoad = h.usedBytes, h.missingBytes, h.clientLoad
	for id := range h.copies {
		v.Bytes += h.r.byNum[id].bytes
	}
	v.DiskBytes, v.DiskFreeBytes = h.diskBytes, h.diskBytes-v.Bytes
	if v.HoldsMetadata = h.copies[ident.MetaGroup] != 0; v.HoldsMetadata {
		v.Copies--
	}
	return v
}

func (h *host) Report(id ident.Group) (meta.Report, bool) {
	if h.copies[id] == 0 {
		return meta.Report{}, false
	}
	g := h.r.byNum[id]
	report := meta.Report{Group: id, Replica: h.copies[id], Leading: g.leader == h, Term: g.term, Config: g.config, Sealed: h.sealed == id}
	report.Stats.Published = g.published
	if h.withholdsConfigs && !report.Leading {
		report.Config = member.Config{}
	}
	report.Bytes, report.GrowthBytes, report.Load = 100+g.bytes, g.growthBytes, g.load
	if slices.ContainsFunc(g.config.Members, func(m member.Member) bool { return m.Node == g.cramped }) {
		report.Reason, report.ReasonNode = reconcile.NoRoom, g.cramped
	}
	if q := h.records[id]; q != nil {
		report.Revision, report.Settled = q.Revision, q.Generation == g.config.Generation
		if slices.Contains(q.Desired, g.stalledBy) {
			report.Reason, report.ReasonNode, report.Config.Generation, report.Settled = reconcile.Stalled, g.stalledBy, q.Generation, false
			report.Config.Version++
		}
	}
	return report, true
}

func (h *host) Placed(q *meta.Queue) {
	h.records[q.Group] = q
	if h.r.byNum[q.Group] == nil {
		h.r.found(q.Group, q.InitialMembers)
	}
	// An initial member that was away when the group began makes its copy now.
	if g := h.r.byNum[q.Group]; g.config.Version == 1 && slices.Contains(q.InitialMembers, h.id()) {
		h.copies[q.Group] = ident.Replica(1 + slices.Index(q.InitialMembers, h.id()))
	}
	if !h.r.byNum[q.Group].terse {
		h.feed.Changed(q.Group)
	}
}

func (h *host) Deleted(id ident.Group, _ uint64) {
	if g := h.r.byNum[id]; g != nil {
		g.config.Members, g.leader = nil, nil
	}
	delete(h.copies, id)
	delete(h.records, id)
}

func (h *host) Forgotten(ident.Group)                                      {}
func (h *host) AppendAboard(to []ident.Group, _ ident.Group) []ident.Group { return to }
func (h *host) IsAboard(ident.Group) bool                                  { return false }
func (h *host) Wants(ident.Group, *meta.Queue) bool                        { return true }
func (h *host) GroupPlaced(*meta.Queue)                                    {}
func (h *host) SeatsRemoved(ident.Group, []ident.Group, member.Config)     {}

func (h *host) Removed(id ident.Group, c member.Config) {
	if !c.Removed(h.copies[id]) && !c.Disowns(h.copies[id], h.id()) {
		h.r.t.Errorf("%s was told to erase group %d without proof", h.name, id)
	}
	if h.keepsSpares {
		return
	}
	delete(h.copies, id)
	h.feed.Changed(id)
	if id == ident.MetaGroup && h.machine != nil {
		h.machine.Close()
		h.machine, h.leading = nil, false
	}
}

func (r *rig) metaLeader() *host { return r.byNum[ident.MetaGroup].leader }

// bystander returns a reachable host that does not lead the metadata.
func (r *rig) bystander() *host {
	for _, h := range slices.Backward(r.hosts) {
		if h.reachable() && h != r.metaLeader() {
			return h
		}
	}
	return r.metaLeader()
}

func (r *rig) until(what string, limit time.Duration, done func() bool) {
	r.t.Helper()
	if !r.world.RunUntil(limit, done) {
		r.t.Fatalf("not within %v: %s", limit, what)
	}
}

func await[T any](r *rig, start func(done func(T, error))) (result T, err error) {
	r.t.Helper()
	finished := false
	start(func(v T, e error) { result, err, finished = v, e, true })
	r.until("an answer", 11*time.Second, func() bool { return finished })
	return result, err
}

func must[T any](r *rig, start func(done func(T, error))) T {
	r.t.Helper()
	v, err := await(r, start)
	if err != nil {
		r.t.Fatal(err)
	}
	return v
}

func (h *host) try(cmd meta.Command) (meta.Result, error) {
	h.r.t.Helper()
	return await(h.r, func(done func(meta.Result, error)) { h.feed.Do(cmd, done) })
}

func (h *host) do(cmd meta.Command) meta.Result {
	h.r.t.Helper()
	return must(h.r, func(done func(meta.Result, error)) { h.feed.Do(cmd, done) })
}

func (r *rig) status() *meta.Status {
	r.t.Helper()
	return must(r, r.bystander().feed.Status)
}

func (r *rig) converge(limit time.Duration) *meta.Status {
	r.t.Helper()
	for deadline := r.world.Now() + limit; ; r.world.RunFor(100 * time.Millisecond) {
		s := r.status()
		if s.Converged {
			return s
		}
		if r.world.Now() > deadline {
			r.t.Fatalf("not converged within %v: %q, %+v, blocked: %+v", limit, s.Waiting, s.Moves, s.Blocked[:min(3, len(s.Blocked))])
		}
	}
}

func (r *rig) declare(count int) {
	r.t.Helper()
	left := count
	for i := range count {
		r.hosts[i%len(r.hosts)].feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprintf("q%d", i), Durable: true}, func(res meta.Result, err error) {
			if left--; err != nil || !res.Changed || len(res.Queue.Desired) != 3 {
				r.t.Errorf("declaring queue %d: %+v, %v", i, res, err)
			}
		})
	}
	r.until("the declarations", 10*time.Second, func() bool { return left == 0 })
	r.converge(5 * time.Second)
}

// checkCopies compares the disks of the reachable hosts with the metadata.
func (r *rig) checkCopies() {
	r.t.Helper()
	r.world.RunFor(200 * time.Millisecond)
	want := map[string][]ident.Group{}
	for _, q := range r.queues(meta.QueueQuery{}).Queues {
		for _, name := range q.Desired {
			want[name] = append(want[name], q.Record.Group)
		}
	}
	for _, h := range r.hosts {
		got := slices.DeleteFunc(h.Groups(), func(g ident.Group) bool { return g == ident.MetaGroup })
		if slices.Sort(want[h.name]); h.reachable() && !slices.Equal(got, want[h.name]) {
			r.t.Errorf("%s holds %v, but should hold %v", h.name, got, want[h.name])
		}
	}
}

func (r *rig) queues(q meta.QueueQuery) *meta.QueueList {
	r.t.Helper()
	return must(r, func(done func(*meta.QueueList, error)) { r.bystander().feed.Queues(q, done) })
}

func nodeIn(s *meta.Status, name string) meta.NodeStatus {
	if i := slices.IndexFunc(s.Nodes, func(n meta.NodeStatus) bool { return n.Name == name }); i >= 0 {
		return s.Nodes[i]
	}
	return meta.NodeStatus{}
}

func named(names ...string) meta.Selection { return meta.Selection{Nodes: names} }
