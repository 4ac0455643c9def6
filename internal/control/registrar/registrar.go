// Package registrar gets a node's replicas the evidence that lets them rejoin after a
// restart (see package trust), and leaves evidence for the next one.
//
// At each start it reads the metadata's record of the node's last run, has the verdict
// on that synced, and then registers this run. Afterwards it records in the metadata
// which nodes this one has stopped dealing with because they are down, so that a power
// cut does not make it wait for them (this file).
//
// When replicas must wait all the same, it says for whom, and carries an operator's
// decision to go on without them (waits.go). It also gets the evidence that a node needs
// before it founds a cluster (founding.go).
package registrar

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/trust"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// Feed is the registrar's link to the metadata.
type Feed interface {
	Cluster() *meta.Cluster
	OnCluster(func(*meta.Cluster))
	Connected() bool
	HighestTerm() uint64
	JoinedEra() uint64
	SawAlone(founder ident.Node) bool
	NoteRegistered()
	OnOtherHistory(func(done func()))
	Do(meta.Command, func(meta.Result, error))
}

// Store is the node's log.
type Store interface {
	Get(key string) []byte
	Put(key string, value []byte)
	Sync(done func())
	Position() uint64
}

// Options configure a Registrar.
type Options struct {
	Name string
	// Seeds are the addresses in --join.
	Seeds []string
	// OnSeed follows a change of Waits.SeedNodes.
	OnSeed func()
	// Anchor may be nil. Receipt is the one that it holds.
	Anchor  trust.Anchor
	Receipt trust.Receipt
	Disk    *trust.Disk
	// Device changes if the data directory is copied, or moves to another device. It is zero if that would not show.
	Device uint64
	Health *health.Monitor
	Log    *slog.Logger
}

// anchorSubject is that of health.CopiesWaiting while they wait for a receipt to be stored.
const anchorSubject = "anchor"

// reviewPeriod is how often the registrar looks for work that no event has announced.
const reviewPeriod = 250 * time.Millisecond

// Registrar is used only on the loop.
type Registrar struct {
	loop     loop.Loop
	mesh     *peer.Mesh
	evidence *multiraft.Evidence
	feed     Feed
	store    Store
	anchor   trust.Anchor
	health   *health.Monitor
	log      *slog.Logger

	judged bool // the verdict on the last run has been taken
	busy   bool // one step is under way; there is never a second
	seq    uint64
	// down are the nodes that the metadata has as down, in order of ID.
	down []ident.Node
	// suspended are the nodes that the host does not deal with, and from which position.
	// Invariant: it includes every node that the metadata may have as suspended by this run.
	suspended map[ident.Node]trust.Suspension
	// recorded says that the metadata is known to have exactly those.
	recorded bool
	// stage is that of the metadata's term. A new one has rewound the record.
	stage uint64
	// receipt is the one that the anchor may hold.
	receipt trust.Receipt

	Waits *Waits
}

// New starts a registrar.
func New(l loop.Loop, mesh *peer.Mesh, evidence *multiraft.Evidence, feed Feed, store Store, o Options) *Registrar {
	r := &Registrar{
		loop: l, mesh: mesh, evidence: evidence, feed: feed, store: store, anchor: o.Anchor, health: o.Health, log: o.Log,
		suspended: map[ident.Node]trust.Suspension{}, receipt: o.Receipt,
	}
	r.Waits = newWaits(l, mesh, evidence, feed, store, o)
	if c := feed.Cluster(); c != nil {
		r.noteCluster(c)
	}
	feed.OnCluster(func(c *meta.Cluster) {
		r.noteCluster(c)
		r.review()
	})
	feed.OnOtherHistory(func(done func()) {
		r.log.Warn("the metadata has no record of a run in which this node served, so copies that it has given up are set aside and not erased")
		r.recorded = false
		evidence.NoteOtherHistory()
		store.Sync(done)
	})
	mesh.Subscribe(func(n ident.Node, e peer.Event) {
		if _, suspended := r.suspended[n]; suspended && e == peer.Up {
			r.review()
		}
	})
	loop.Every(l, reviewPeriod, r.review)
	return r
}

func (r *Registrar) noteCluster(c *meta.Cluster) {
	r.evidence.SetMetadataVoters(c.Voters)
	r.down = nil
	for _, n := range c.Nodes {
		if n.Down && n.ID != r.mesh.Self() {
			r.down = append(r.down, n.ID)
		}
	}
	r.evidence.SetDown(r.down)
}

// review starts the next step, if there is one.
func (r *Registrar) review() {
	if r.busy || !r.feed.Connected() {
		return
	}
	if !r.judged {
		r.judge()
		return
	}
	r.confirm()
	if stage := member.Stage(r.feed.HighestTerm()); stage != r.stage {
		r.stage, r.recorded = stage, false
	}
	wanted := r.wanted()
	if !r.recorded || !slices.Equal(wanted, slices.Sorted(maps.Keys(r.suspended))) {
		r.register(wanted)
	}
}

// judge reads the record of the last run. It does so through the metadata's log, since
// an old copy of the record could pass an old disk.
func (r *Registrar) judge() {
	r.busy = true
	r.feed.Do(meta.Register{Node: r.mesh.Self()}, func(result meta.Result, err error) {
		r.busy = false
		if err != nil || !r.mesh.Marks.CheckRun(r.feed.Cluster().Leader, result.Registration.Boot) {
			return
		}
		doubt := r.evidence.Judge(*result.Registration)
		r.evidence.HeedTestaments(result.Standing)
		r.judged = true
		switch doubt.Level {
		case trust.Doubted:
			r.log.Info("the last run left no proof that this disk is current, as after a power cut; each copy first asks the others how far they are")
		case trust.Old:
			r.log.Warn("this disk is an old copy; each of its copies catches up before it votes")
		}
		r.review()
	})
}

// wanted returns the nodes that should be suspended, in order: those that share a group
// with this node, and that neither it nor the metadata's leader can reach.
func (r *Registrar) wanted() (nodes []ident.Node) {
	for _, n := range r.down {
		if r.evidence.MaySuspend() && r.evidence.Shares(n) && !r.mesh.Heard(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// register records this run, with the given nodes suspended.
func (r *Registrar) register(wanted []ident.Node) {
	r.busy, r.recorded = true, false
	added := slices.DeleteFunc(slices.Clone(wanted), func(n ident.Node) bool {
		_, already := r.suspended[n]
		return already
	})
	for _, n := range added {
		r.evidence.Suspend(n)
	}
	// The position must cover all that those nodes were sent, and a leader sends entries
	// before it has written them. So let this turn end, and then its writes. The same sync
	// puts the verdict on the last run on disk before the record of that run is replaced.
	r.loop.After(0, func() {
		r.store.Sync(func() {
			for _, n := range added {
				r.suspended[n] = trust.Suspension{Node: n, Position: r.store.Position(), Seq: r.seq + 1}
				r.evidence.Testify(r.suspended[n])
			}
			r.propose(wanted)
		})
	})
}

func (r *Registrar) propose(wanted []ident.Node) {
	r.seq++
	registration := trust.Registration{Boot: r.mesh.Boot(), Seq: r.seq}
	for _, n := range wanted {
		registration.Suspensions = append(registration.Suspensions, r.suspended[n])
	}
	r.feed.Do(meta.Register{Node: r.mesh.Self(), Registration: registration}, func(result meta.Result, err error) {
		if err != nil || !r.mesh.Marks.CheckRun(r.feed.Cluster().Leader, result.Registration.Boot) {
			r.busy = false
			return
		}
		r.storeReceipt(registration.Receipt(), func() { r.actOn(wanted) })
	})
}

// anchorPatience is longer than any sound disk takes to store a receipt.
const anchorPatience = 5 * time.Second

// storeReceipt calls next once the anchor holds no other receipt.
func (r *Registrar) storeReceipt(receipt trust.Receipt, next func()) {
	if r.anchor == nil || receipt == r.receipt {
		next()
		return
	}
	var err error
	self := r.mesh.Self()
	overdue := r.loop.After(anchorPatience, func() {
		r.health.Raise(health.CopiesWaiting, anchorSubject, "copies wait until the disk of this node's --anchor-dir answers")
	})
	r.loop.Go(func() { err = r.anchor.StoreReceipt(self, receipt) }, func() {
		overdue.Stop()
		if err != nil {
			r.health.Raise(health.CopiesWaiting, anchorSubject, fmt.Sprintf("copies wait until this node can write to its --anchor-dir: %v", err))
			r.loop.After(reviewPeriod, func() { r.storeReceipt(receipt, next) })
			return
		}
		r.health.Clear(health.CopiesWaiting, anchorSubject)
		r.receipt = receipt
		next()
	})
}

// actOn follows the registration in which just the given nodes are suspended.
func (r *Registrar) actOn(wanted []ident.Node) {
	r.busy, r.recorded = false, true
	r.feed.NoteRegistered()
	for _, n := range slices.Sorted(maps.Keys(r.suspended)) {
		if !slices.Contains(wanted, n) {
			delete(r.suspended, n)
			r.evidence.Resume(n)
		}
	}
	r.confirm()
	r.review()
}

// confirm starts the queues' copies of a run that is registered.
func (r *Registrar) confirm() {
	if r.recorded && !r.evidence.Confirmed() && !r.evidence.MetadataComesFirst() {
		r.evidence.Confirm()
	}
}
