package registrar

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
)

const (
	// foundingPatience is how long a node waits for its seeds before it refuses to found a cluster.
	foundingPatience = 20 * time.Second
	// joinPatience is for a seed whose own --join does not lead to the founder.
	joinPatience  = 5 * time.Second
	canvassPeriod = 100 * time.Millisecond
	// A node keeps a pledge for pledgeLasts after it was asked. The asker counts on it for half as long.
	pledgeLasts = 4 * time.Second
	// supportersKey holds the disks whose pledges let this node found its cluster.
	supportersKey = "registrar/supporters"
	// probesMax bounds the questions of a start. Some operators list every node as a seed.
	probesMax = 4
)

// ErrClusterExists says that a node has heard of a cluster, and so will not found one.
var ErrClusterExists = errors.New("there is a cluster already")

// Founding decides whether a node may found a cluster. Silence shows nothing, since the node may
// be a member's replacement that is cut off. So every address in --join must say that it knows of no cluster.
// With that it pledges to support no other founder, so two that share a seed do not both go ahead.
type Founding struct {
	loop  loop.Loop
	mesh  *peer.Mesh
	store Store
	seeds []string
	known func() bool

	pledgedTo ident.Node
	pledgedAt time.Duration

	// support has, for each seed, when the question was asked that it last answered with a pledge.
	support map[string]time.Duration
	// supporters has the node that gave each of those answers.
	supporters map[string]ident.Node
	// resumeAt is when this node may ask again, after it has given way to another.
	resumeAt   time.Duration
	metCluster bool
	// aliases are the seeds that have turned out to be this node.
	aliases []string
	// metOther says that some seed has answered a probe as another node.
	metOther bool
}

// canvass asks the node at Seed for a pledge, and comes back as the answer.
type canvass struct {
	Seed    string
	AskedAt time.Duration
	// Probe asks only who is there.
	Probe bool
	// These are the answer.
	Answered, InCluster bool
	PledgedTo           ident.Node
}

// NewFounding starts answering other founders. known reports whether this node has heard of a cluster.
func NewFounding(l loop.Loop, mesh *peer.Mesh, store Store, seeds []string, known func() bool) *Founding {
	f := &Founding{loop: l, mesh: mesh, store: store, seeds: seeds, known: known, support: map[string]time.Duration{}, supporters: map[string]ident.Node{}}
	mesh.Handle(peer.Founding, f.receive)
	return f
}

// Await calls done with nil in a turn in which the node may found a cluster, and otherwise says why it may not.
func (f *Founding) Await(done func(error)) { f.await(f.loop.Now()+foundingPatience, done) }

func (f *Founding) await(deadline time.Duration, done func(error)) {
	now := f.loop.Now()
	contends := now >= f.resumeAt && f.heed(f.pledge(f.mesh.Self()))
	lacking := slices.DeleteFunc(f.others(), func(seed string) bool {
		at, pledged := f.support[seed]
		return pledged && now-at < pledgeLasts/2
	})
	switch {
	case f.metCluster || f.known():
		done(ErrClusterExists)
	case contends && len(lacking) == 0:
		f.store.Put(supportersKey, meta.Encode(f.supporters))
		done(nil)
	case now >= deadline && contends:
		done(fmt.Errorf("no cluster was bootstrapped, because %s in the node's --join did not confirm that there is none yet: "+
			"start those nodes, or leave them out of --join, and repeat the command", strings.Join(lacking, ", ")))
	case now >= deadline:
		done(errors.New("no cluster was bootstrapped, because another node is trying to do the same: run the command at one node only"))
	default:
		if contends {
			f.ask(lacking, canvass{AskedAt: now})
		}
		f.loop.After(canvassPeriod, func() { f.await(deadline, done) })
	}
}

// AwaitSupporters follows a founding. It calls done once the nodes that pledged have joined, or have had joinPatience to.
// Until then the cluster would pass for a whole one, and give a new queue too few copies.
func (f *Founding) AwaitSupporters(hasJoined func(ident.Node) bool, done func()) {
	deadline := f.loop.Now() + joinPatience
	var look func()
	look = func() {
		isAbsent := func(seed string) bool { return f.supporters[seed] != 0 && !hasJoined(f.supporters[seed]) }
		if f.loop.Now() < deadline && slices.ContainsFunc(f.seeds, isAbsent) {
			f.loop.After(canvassPeriod, look)
			return
		}
		done()
	}
	look()
}

// Probe asks the first seeds who is there, so that NamesOthers need not refuse a node while it finds out.
func (f *Founding) Probe() {
	others := f.others()
	f.ask(others[:min(len(others), probesMax)], canvass{Probe: true})
}

// NamesOthers reports whether some seed is known to be another node: it has answered as one, now or at the founding, or is the
// address of a node that asks to join. Silence shows nothing, since a name of this node's may fail to resolve for a while.
// If none is known it asks them all, for a later call.
func (f *Founding) NamesOthers(joiner string) bool {
	var supporters map[string]ident.Node
	_ = meta.Decode(f.store.Get(supportersKey), &supporters) // Without them, a seed must answer again.
	others := f.others()
	if f.metOther || slices.ContainsFunc(others, func(seed string) bool { return seed == joiner || supporters[seed] != 0 }) {
		return true
	}
	f.ask(others, canvass{Probe: true})
	return false
}

func (f *Founding) others() []string {
	return slices.DeleteFunc(slices.Clone(f.seeds), func(seed string) bool { return seed == f.mesh.Addr() || slices.Contains(f.aliases, seed) })
}

func (f *Founding) ask(seeds []string, c canvass) {
	for _, c.Seed = range seeds {
		f.mesh.SendAddr(c.Seed, peer.Founding, meta.Encode(c))
	}
}

// pledge supports n unless another has this node's pledge, and returns whoever has it.
func (f *Founding) pledge(n ident.Node) ident.Node {
	if now := f.loop.Now(); f.pledgedTo == 0 || f.pledgedTo == n || now-f.pledgedAt >= pledgeLasts {
		f.pledgedTo, f.pledgedAt = n, now
	}
	return f.pledgedTo
}

// heed takes word of who has a pledge, and reports whether that is this node. If a node with
// a lower ID has it, this one stops asking for long enough that its own pledges pass to that one.
func (f *Founding) heed(pledgedTo ident.Node) bool {
	if pledgedTo < f.mesh.Self() {
		f.resumeAt = f.loop.Now() + pledgeLasts + time.Second
	}
	return pledgedTo == f.mesh.Self()
}

func (f *Founding) receive(from ident.Node, data []byte) {
	var c canvass
	switch err := meta.Decode(data, &c); {
	case err != nil:
	case from == f.mesh.Self():
		if !slices.Contains(f.aliases, c.Seed) {
			f.aliases = append(f.aliases, c.Seed)
		}
	case c.Probe && c.Answered:
		f.metOther = true
	case c.Probe:
		c.Answered = true
		f.mesh.Send(from, peer.Founding, meta.Encode(c))
	case !c.Answered:
		if c.Answered, c.InCluster = true, f.known(); !c.InCluster {
			c.PledgedTo = f.pledge(from)
		}
		f.mesh.Send(from, peer.Founding, meta.Encode(c))
	case c.InCluster:
		f.metCluster = true
	case f.heed(c.PledgedTo) && c.AskedAt <= f.loop.Now():
		f.support[c.Seed], f.supporters[c.Seed] = max(f.support[c.Seed], c.AskedAt), from
	}
}
