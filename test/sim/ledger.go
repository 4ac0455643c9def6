package sim

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	machine "github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	// Reading the disks back takes a while, so one commit in auditEvery has it done,
	// and every commit of a pair with reserves.
	auditEvery = 128
	// compareEvery is how many entries apart the states of copies are compared.
	compareEvery = 16
	// promotionLag is how far behind, in time, a learner may be when its promotion
	// is proposed. It is what multiraft allows an answer and its sender, rounded up.
	promotionLag = 3 * time.Second
)

// ledger is the truth, as no node can know it: whatever any copy has applied.
type ledger struct {
	groups map[ident.Group]*account
	// metadata has applied every committed entry of the metadata group.
	metadata *meta.State
	// onEvent, if set, is told of each step in the life of a group.
	onEvent func(g ident.Group, event string)
	// onMetadata, if set, follows each entry of the metadata group.
	onMetadata func()
	// onReserves, if set, is told when a group gets reserves.
	onReserves func(member.Config)
	commits    int
	// credit is what the audit of bodies may spend.
	credit int
	// declaring are the declarations that some copy has logged, and that may yet commit.
	declaring []declaration
}

type declaration struct {
	index          uint64
	initialMembers []ident.Node
}

func newLedger() ledger { return ledger{groups: map[ident.Group]*account{}} }

// account is the story of one group.
type account struct {
	name    string
	leaders map[uint64]ident.Replica // by term
	entries map[uint64]uint32        // checksums, by index
	states  map[uint64]uint32
	shelved map[uint64]bool // the entries that some copy has applied as a seat
	configs []member.Config // from version 1
	commits []commit
	// state has applied every committed entry of a queue's group.
	state *machine.Queue
	// missesEntries says that state lacks what a lone copy has applied without a sync.
	missesEntries bool
	// reached is the end of each replica's log, at its furthest, while it lacked no body that it had yet to fetch.
	reached map[ident.Replica]uint64
	// replicas are those of each node's latest run.
	replicas map[ident.Replica]*replicaView
	// informed are the replicas that have known a leader in their latest run.
	informed map[ident.Replica]bool
	coldStart
	// owed is what the learner must have, if the change in flight promotes one.
	owed    uint64
	addedAt map[ident.Replica]uint64
	// forked says that a scene has had committed entries given up. Entries are no longer compared.
	forked bool
}

type commit struct {
	at    time.Duration
	index uint64
}

func (a *account) config() member.Config { return a.configs[len(a.configs)-1] }

func (a *account) committedBy(at time.Duration) uint64 {
	for _, k := range slices.Backward(a.commits) {
		if k.at <= at {
			return k.index
		}
	}
	return 0
}

// watcher stands between one copy and its machine.
type watcher struct {
	multiraft.Machine
	c       *cluster
	node    *node
	group   *replicaView
	account *account

	version, logged  uint64
	changing, erased bool
	replaced         bool   // the node has the same copy in another form, with another watcher
	checked          uint64 // see checkSeat
	// These say what has happened in this turn, for the audit of bodies.
	advanced, dropped bool
}

// accountOf returns a group's, which it opens for the first copy.
func (c *cluster) accountOf(id ident.Group) *account {
	a := c.groups[id]
	if a == nil {
		a = &account{
			leaders: map[uint64]ident.Replica{}, entries: map[uint64]uint32{}, states: map[uint64]uint32{},
			reached: map[ident.Replica]uint64{}, addedAt: map[ident.Replica]uint64{}, replicas: map[ident.Replica]*replicaView{}, shelved: map[uint64]bool{},
			informed: map[ident.Replica]bool{}, state: new(machine.Queue),
		}
		c.groups[id] = a
	}
	return a
}

func (c *cluster) watch(n *node, g *multiraft.Replica, m multiraft.Machine) multiraft.Machine {
	a := c.accountOf(g.GroupID())
	for _, old := range n.copies {
		isItsSeat := old.group.shelf != nil && !old.erased && old.group.ID() == g.ID()
		if old.group.GroupID() == g.GroupID() && old.group.ID() >= g.ID() && !old.replaced && !isItsSeat {
			c.failf("%s made replica %d of group %d after replica %d", n.name, g.ID(), g.GroupID(), old.group.ID())
		}
	}
	delete(a.informed, g.ID())
	w := &watcher{Machine: m, c: c, node: n, group: &replicaView{Replica: g, group: g.GroupID()}, account: a}
	n.copies = append(n.copies, w)
	return w
}

func (w *watcher) failf(format string, args ...any) {
	w.c.failf("group %d, replica %d on %s: "+format, append([]any{w.group.GroupID(), w.group.ID(), w.node.name}, args...)...)
}

func (w *watcher) event(what string) {
	if w.c.onEvent != nil {
		w.c.onEvent(w.group.GroupID(), what)
	}
}

// Restore implements multiraft.Machine.
func (w *watcher) Restore(state any) {
	if w.group.GroupID() == ident.MetaGroup && w.c.metadata == nil {
		var err error
		w.c.metadata, err = meta.Restore(state.(*meta.State).Snapshot())
		w.c.must(err)
	}
	w.dropped = true
	w.Machine.Restore(state)
}

// SnapshotParts implements multiraft.PartEncoder.
func (w *watcher) SnapshotParts() (roughBytes int, next multiraft.Encoder) {
	if m, hasParts := w.Machine.(multiraft.PartEncoder); hasParts {
		return m.SnapshotParts()
	}
	return 0, nil
}

// Apply implements multiraft.Machine.
func (w *watcher) Apply(index uint64, data []byte) {
	w.checkConfig()
	if w.commitsUnsynced() {
		w.account.missesEntries = true
		w.Machine.Apply(index, data)
		return
	}
	a, sum := w.account, crc32.Checksum(data, castagnoli)
	if a.forked {
		w.c.noteSaved(a.name, data)
		w.Machine.Apply(index, data)
		return
	}
	if known, ok := a.entries[index]; ok && known != sum || a.shelved[index] {
		w.failf("entry %d differs from what another copy applied", index)
	} else if !ok {
		a.entries[index] = sum
		w.committed(index, data)
	}
	w.Machine.Apply(index, data)
	if index%compareEvery == 0 {
		_, encode := w.Snapshot()
		state, _, _ := encode()
		sum = crc32.Checksum(state, castagnoli)
		if known, ok := a.states[index]; ok && known != sum {
			w.failf("the state at %d differs from another copy's", index)
		}
		a.states[index] = sum
	}
}

// commitsUnsynced reports whether this is the only copy of a transient queue, whose
// last entries a crash may take back.
func (w *watcher) commitsUnsynced() bool {
	return w.node.Queues.Volatile(w.group.GroupID()) && len(w.group.Config().Members) == 1
}

// adoptUnsynced precedes a new synced entry, which makes the unsynced ones before it final.
func (w *watcher) adoptUnsynced() {
	if a := w.account; a.missesEntries {
		_, encode := w.Snapshot()
		snapshot, _, _ := encode()
		state, err := machine.Restore(snapshot)
		w.c.must(err)
		a.state, a.missesEntries = state, false
	}
}

// committed takes an entry that no copy has applied before.
func (w *watcher) committed(index uint64, data []byte) {
	c, a := w.c, w.account
	if last := a.committedBy(c.Now()); index < last {
		w.failf("entry %d is new, but another copy has applied %d", index, last)
	}
	a.commits, w.advanced = append(a.commits, commit{c.Now(), index}), true
	if c.commits++; c.commits%auditEvery == 0 || a.config().HasReserves() {
		w.audit(index)
	}
	if w.group.GroupID() != ident.MetaGroup {
		c.noteSaved(w.group.Label().Name, data)
		w.checkVersion(index, data)
		w.adoptUnsynced()
		c.must(a.state.Apply(index, data))
		return
	}
	c.declaring = slices.DeleteFunc(c.declaring, func(d declaration) bool { return d.index <= index })
	var entry meta.Entry
	c.must(meta.Decode(data, &entry))
	outcomes, err := c.metadata.Apply(entry)
	c.must(err)
	for _, o := range outcomes {
		c.tellChanges(o.Changes)
	}
	if c.onMetadata != nil {
		c.onMetadata()
	}
}

func (c *cluster) tellChanges(changes meta.Changes) {
	for _, n := range changes.Nodes {
		c.tell("  metadata: %s is %v, down %t, lost %t", c.name(n.New.ID), n.New.State, n.New.Down, n.New.Lost)
	}
	var queues []meta.QueueChange
	for _, change := range changes.Queues {
		queues = append(queues, c.changedQueues(change)...)
	}
	for _, q := range queues {
		switch {
		case q.New == nil:
			c.tell("  metadata: group %d is deleted", q.Old.Group)
		case q.Old == nil || q.Old.Generation != q.New.Generation:
			c.tell("  metadata: group %d %q, generation %d, is wanted on %s", q.New.Group, q.New.Name, q.New.Generation, c.names(q.New.Desired))
			if c.onEvent != nil {
				c.onEvent(q.New.Group, "placed")
			}
		}
	}
}

// audit checks that a committed entry would survive a power cut on a majority.
// With reserves, that is a majority of each side. A change that is applied
// just before it may not have had a say in its commit.
func (w *watcher) audit(index uint64) {
	w.c.counts["commits audited"]++
	configs := w.account.configs
	for _, config := range slices.Backward(configs[max(0, len(configs)-2):]) {
		if w.survivesOnMost(config, index) {
			return
		}
	}
	w.failf("entry %d is committed, but not synced on a majority", index)
}

// survivesOnMost reads no more disks than it must.
func (w *watcher) survivesOnMost(config member.Config, index uint64) bool {
	var having []member.Member
	for _, m := range config.Members {
		if !m.MayVote() || !w.survives(m, index) {
			continue
		}
		if having = append(having, m); mostOfEachSide(config, func(m member.Member) bool { return slices.Contains(having, m) }) {
			return true
		}
	}
	return false
}

// mostOfEachSide is the simulator's own count of a majority.
func mostOfEachSide(config member.Config, has func(member.Member) bool) bool {
	having := config.Select(func(m member.Member) bool { return m.MayVote() && has(m) })
	most := func(side member.Side) bool {
		voters := config.Select(func(m member.Member) bool { return m.VotesOn(side) })
		return 2*(voters&having).Len() > voters.Len()
	}
	return most(member.Before) && most(member.After)
}

func (w *watcher) survives(m member.Member, index uint64) bool {
	id := w.c.disks[m.Node]
	if id.failed || w.c.metadata.Deleted(w.group.GroupID()) {
		return true // It may have had it.
	}
	image := id.node.disk.Clone()
	image.Crash(rand.New(rand.NewPCG(index, uint64(m.Node))))
	log, err := wal.OpenReadOnly(image)
	if err != nil {
		w.failf("the disk of %s would not survive a power cut: %v", id.name, err)
		return false
	}
	return slices.ContainsFunc(log.Streams(), func(s *wal.Stream) bool {
		return s.Group() == w.group.GroupID() && s.Replica() == m.Replica && s.LastIndex() >= index
	})
}

// Close implements multiraft.Machine.
func (w *watcher) Close() {
	w.checkConfig()
	w.erased, w.dropped = true, true
	w.noteErasure()
	w.Machine.Close()
}

func (w *watcher) noteErasure() {
	delete(w.account.replicas, w.group.ID())
	w.c.tell("  group %d: %s erases replica %d", w.group.GroupID(), w.node.name, w.group.ID())
	if !w.c.metadata.Deleted(w.group.GroupID()) && !w.account.config().Removed(w.group.ID()) && !w.group.Diverged() {
		w.failf("erased without committed proof")
	}
	w.event("erased")
}

func (c *cluster) afterTurn(p *process) {
	c.credit++
	c.reviewSeats(p)
	for _, w := range p.copies {
		switch {
		case w.erased:
		case w.group.shelf != nil:
			w.check()
			w.checkSeat()
			c.disturb(w)
		default:
			w.check()
			c.lull(w)
		}
		if w.dropped {
			w.reviewBodies(dataDropped)
		} else if w.advanced {
			w.reviewBodies(anyCommit)
		}
		w.advanced, w.dropped = false, false
	}
}

func (w *watcher) check() {
	c, a, g := w.c, w.account, w.group
	created := w.version == 0
	w.checkConfig()
	if last := g.LastIndex(); last > a.reached[g.ID()] && (!g.lacksBodies() || w.node.identity != nil && w.node.identity.damaged) {
		a.reached[g.ID()] = last
	}
	if g.GroupID() == ident.MetaGroup && g.Leading() {
		w.noteDeclarations()
	}
	a.replicas[g.ID()] = g
	if created {
		w.event("created")
	}
	if g.Diverged() && !(w.c.erasBegun() && a.hasLaterEra()) {
		w.failf("has diverged, although no operator has accepted any loss of this group")
	}
	if g.Leading() {
		switch a.leaders[g.Term()] {
		case g.ID():
		case 0:
			a.leaders[g.Term()] = g.ID()
			if self, _ := g.Config().Find(g.ID()); self.Reserve {
				c.counts["reserves elected"]++
			}
			if w.startsCold() {
				a.coldStart.begin(g.Term())
			}
			c.tell("  group %d: %s leads in term %d", g.GroupID(), w.node.name, g.Term())
			w.event("elected")
		default:
			w.failf("leads in term %d, as replica %d did", g.Term(), a.leaders[g.Term()])
		}
		w.watchColdStart()
	}
	if !a.informed[g.ID()] && w.knowsALiveLeader() {
		a.informed[g.ID()] = true
	}
	if was := w.changing; g.Changing() != was {
		if w.changing = !was; w.changing {
			if g.Config().Version == a.config().Version {
				a.owed = min(g.Applied(), a.committedBy(c.Now()-promotionLag))
			}
			w.event("proposed")
		}
	}
}

// knowsALiveLeader leaves out a leader that the copy only remembers from before a restart of both.
func (w *watcher) knowsALiveLeader() bool {
	d, leader := w.c.disks[w.group.Leader()], w.account.replicas[w.account.leaders[w.group.Term()]]
	return d != nil && d.node.running() && leader != nil && leader.Leading()
}

// startsCold reports whether a new leader, and some other copy that may have elected it, have known no leader since they started.
func (w *watcher) startsCold() bool {
	isOtherElector := func(m member.Member) bool {
		return m.Replica != w.group.ID() && m.MayVote() && !w.account.informed[m.Replica]
	}
	return !w.account.informed[w.group.ID()] && slices.ContainsFunc(w.group.Config().Members, isOtherElector)
}

// erasBegun reports whether an operator has had the cluster go on without some node.
func (c *cluster) erasBegun() bool { return c.counts[waiverCount] > 0 }

// hasLaterEra reports whether some copy of the group has gone on at an operator's word.
func (a *account) hasLaterEra() bool {
	for term := range a.leaders {
		if member.Era(term) > 0 {
			return true
		}
	}
	return false
}

// noteDeclarations reads what the metadata leader has logged in this turn.
func (w *watcher) noteDeclarations() {
	for index := max(w.logged, w.group.Applied()) + 1; index <= w.group.LastIndex(); index++ {
		var entry meta.Entry
		if data, ok := w.group.Cached(index); !ok || meta.Decode(data, &entry) != nil {
			continue // It is one of Raft's own.
		}
		for _, r := range entry.Requests {
			command, _ := meta.DecodeCommand(r.Command)
			if d, ok := command.(meta.DeclareQueue); ok {
				w.c.declaring = append(w.c.declaring, declaration{index, slices.DeleteFunc(d.InitialMembers, w.c.knownLost)})
			}
		}
	}
	w.logged = w.group.LastIndex()
}

// knownLost reports whether a disk is destroyed, and the metadata has it as down. To
// found a queue there is the system's own choice, which must not shield the other initial members.
func (c *cluster) knownLost(id ident.Node) bool {
	n, _ := c.metadata.Nodes.Get(id)
	return n.Down && c.disks[id].failed
}

func (w *watcher) checkConfig() {
	a, config := w.account, w.group.Config()
	if config.Version == w.version {
		return
	}
	w.version, w.changing = config.Version, false
	if m, ok := config.Find(w.group.ID()); ok && m.Node != w.node.Mesh.Self() {
		w.failf("this replica belongs on %s", w.c.name(m.Node))
	}
	seen := slices.IndexFunc(a.configs, func(c member.Config) bool { return c.Version == config.Version })
	var known uint64
	if len(a.configs) > 0 {
		known = a.config().Version
	}
	switch beginsEra := config.Version == member.EraStart(config.Version) && config.Version > known; {
	case seen >= 0:
		if first := a.configs[seen]; first.Generation != config.Generation || !slices.Equal(first.Members, config.Members) {
			w.failf("has %s, where another copy had %s", w.c.describe(config), w.c.describe(first))
		}
	case config.Version != known+1 && !beginsEra:
		w.failf("jumped from version %d to %s", known, w.c.describe(config))
	default:
		w.c.tell("  group %d: %s", w.group.GroupID(), w.c.describe(config))
		w.checkMachines(config)
		if known > 0 {
			w.checkChange(a.config(), config)
		}
		a.name, a.configs = w.group.Label().Name, append(a.configs, config)
		w.dropped = true
		w.event("changed")
	}
}

func (w *watcher) checkChange(before, after member.Config) {
	a := w.account
	w.c.counts["membership changes"]++
	if w.group.shelf != nil {
		w.c.counts["shelves: changes of seats' members"]++
	}
	if after.HasReserves() && !before.HasReserves() {
		w.c.counts[fmt.Sprintf("steps with reserves, from %d voters to %d, of which %d stay", before.Voters(), after.Size(member.After), after.Voters())]++
		if w.c.onReserves != nil {
			w.c.onReserves(after)
		}
	}
	if after.Generation < before.Generation {
		w.failf("went back to generation %d", after.Generation)
	}
	for _, m := range after.Members {
		old, stays := before.Find(m.Replica)
		switch {
		case !stays && slices.ContainsFunc(a.configs, func(c member.Config) bool { _, had := c.Find(m.Replica); return had }):
			w.failf("replica ID %d is used again", m.Replica)
		case !stays && m.Voter:
			w.failf("replica %d votes from the start", m.Replica)
		case !stays:
			a.addedAt[m.Replica] = a.committedBy(w.c.Now())
		case old.Node != m.Node:
			w.failf("replica ID %d is used again, on %s", m.Replica, w.c.name(m.Node))
		case old.Reserve && !before.IsSwap():
			// It has voted since it became a reserve, and was checked then if it was a learner.
		case m.Voter && !old.Voter, m.Reserve && !old.MayVote() && !after.IsSwap():
			if owed := max(1, a.owed, a.addedAt[m.Replica]); a.reached[m.Replica] < owed {
				w.failf("replica %d is promoted with a log that ends at %d, before %d", m.Replica, a.reached[m.Replica], owed)
			}
		}
	}
}

// leader returns the running node that leads a group in the highest term, or nil.
func (c *cluster) leader(id ident.Group) (leader *node) {
	var term uint64
	for _, n := range c.where((*node).running) {
		if g := heldBy(n.process, id); g != nil && g.Leading() && g.Term() > term {
			leader, term = n, g.Term()
		}
	}
	return leader
}

// voters returns the machines of a group's voters.
func (c *cluster) voters(id ident.Group) (nodes []*node) {
	if a := c.groups[id]; a != nil && len(a.configs) > 0 {
		for _, m := range a.config().Members {
			if m.Voter {
				nodes = append(nodes, c.disks[m.Node].node)
			}
		}
	}
	return nodes
}
