package peer

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Every frame tells how far the sender's log is synced. The receiver keeps the highest
// such mark, and its own frames show it back. That exposes most old disks at first
// contact. It is no evidence that a disk is current, since a peer that crashes forgets
// its latest marks, and one that was away has none.

const (
	marksKey = "marks"
	// markPeriod bounds how much of its peers' marks a node forgets when it crashes.
	markPeriod = time.Second
)

// Disk is what this run knows about its own disk. [trust.Disk] implements it.
type Disk interface {
	Boot() ident.Boot
	Mark() ident.Mark
	// Shown takes what a peer remembers of the disk, and reports whether this run may go on.
	Shown(ident.Boot, ident.Mark) bool
	// WentBackAfter reports whether the disk is known to have gone back in time since it had a mark.
	WentBackAfter(ident.Mark) bool
}

// Marks exchanges them with the peers, and stores theirs.
type Marks struct {
	mesh           *Mesh
	newMemberUntil time.Duration // until then, each peer's first mark is saved at once
	hasChanged     bool
}

// marks are what a link remembers of its peer's disk.
type marks struct {
	highest ident.Mark
	// earlier is what highest was before the peer last started without evidence. It is
	// kept until the peer has seen it.
	earlier ident.Mark
	// first is the first that this node took as a member. If the peer goes back to before this node joined,
	// that may be the only one which is of a run that it has had.
	first ident.Mark
}

// toEcho leaves out a first mark that the highest makes needless.
func (ms marks) toEcho() marks {
	if ms.first.Since == ms.highest.Since {
		ms.first = ident.Mark{}
	}
	return ms
}

func appendMark(b []byte, m ident.Mark) []byte { return wire.Uint(wire.Uint(b, m.Since), m.Position) }

func readMark(r *wire.Reader) ident.Mark {
	return ident.Mark{Since: ident.Boot(r.Uint()), Position: r.Uint()}
}

// Vouched reports whether n, in this run, has had its chance to expose this disk.
func (b *Marks) Vouched(n ident.Node) bool {
	k := b.mesh.links[n]
	return n == b.mesh.Self() || k != nil && k.vouched
}

// ShownBy returns the latest mark that n has shown of this disk, from before the disk last started without evidence.
func (b *Marks) ShownBy(n ident.Node) ident.Mark {
	if k := b.mesh.links[n]; k != nil {
		return k.shown
	}
	return ident.Mark{}
}

// LearnBoot takes word of a run of n. An earlier one that speaks is then shown it.
func (b *Marks) LearnBoot(n ident.Node, boot ident.Boot) {
	if k := b.mesh.link(n); boot > k.boot && n != b.mesh.Self() {
		k.beginRun(boot)
	}
}

// NoteBootAtJoin takes the latest run of n that had registered when this node joined.
func (b *Marks) NoteBootAtJoin(n ident.Node, boot ident.Boot) {
	if n != b.mesh.Self() {
		b.mesh.link(n).bootAtJoin = boot
	}
}

// CheckRun takes word from n of one of this disk's runs, and reports whether this run may
// go on. If not, the node falls silent and Options.OnOldDisk follows.
func (b *Marks) CheckRun(n ident.Node, boot ident.Boot) bool { return b.check(n, boot, ident.Mark{}) }

func (b *Marks) check(from ident.Node, boot ident.Boot, mark ident.Mark) bool {
	if !b.mesh.silenced && !b.mesh.opts.Disk.Shown(boot, mark) {
		b.mesh.silenced = true
		b.mesh.opts.OnOldDisk(from)
	}
	return !b.mesh.silenced
}

// exchange checks the sender's marks of this disk, and updates ours of its disk.
func (b *Marks) exchange(k *link, h *header) bool {
	if !b.check(k.node, h.echoBoot, h.echoMarks.highest) || !b.check(k.node, 0, h.echoMarks.earlier) {
		return false
	}
	for _, mark := range [...]ident.Mark{h.echoMarks.highest, h.echoMarks.earlier} {
		if mark.Since < b.mesh.opts.Disk.Mark().Since && k.shown.Before(mark) {
			k.shown = mark
		}
	}
	// A node that had not joined when it took a mark may have joined just now, and this one may not have heard of it.
	lost := func(mark ident.Mark) bool {
		return h.cluster != 0 && mark.Position != 0 && b.mesh.opts.Disk.WentBackAfter(mark)
	}
	k.knewLostRun = k.knewLostRun || lost(h.echoMarks.highest) || lost(h.echoMarks.earlier) || lost(h.echoMarks.first)
	if h.boot < k.bootAtJoin {
		h.mark.Position = 0 // It was sent before this node joined: see blur.
	}
	if k.marks.highest.Before(h.mark) {
		if k.marks.highest.Since != h.mark.Since && k.marks.earlier.Since == 0 {
			k.marks.earlier = k.marks.highest
		}
		isFirst := k.marks.highest.Position == 0
		if k.marks.highest, b.hasChanged = h.mark, true; isFirst {
			k.marks.first = h.mark
		}
		if isFirst && b.mesh.loop.Now() < b.newMemberUntil {
			b.Save() // Until now, a crash would have left it no proof that it has joined.
		}
	}
	if h.flags&flagVouched != 0 {
		k.marks.earlier = ident.Mark{}
	}
	if h.flags&flagVouched == 0 || !k.vouched {
		b.mesh.greet(k)
	}
	if !k.vouched {
		k.vouched = true
		b.mesh.emit(k, Vouched)
	}
	return true
}

// blur takes the positions out of the marks that a node took before it joined, so that
// no peer mistakes them for a member's. They still expose a disk that has lost the whole run.
func (b *Marks) blur() {
	b.newMemberUntil = b.mesh.loop.Now() + markPeriod
	for _, k := range b.mesh.links {
		b.hasChanged = b.hasChanged || k.marks.highest.Position != 0
		k.marks.highest.Position, k.marks.earlier.Position, k.marks.first = 0, 0, ident.Mark{}
	}
	b.Save()
}

func (b *Marks) load() {
	for r := wire.NewReader(b.mesh.store.Get(marksKey)); r.Len() > 0; {
		k := b.mesh.link(ident.Node(r.Fixed()))
		k.marks.highest, k.marks.first, k.boot = readMark(r), readMark(r), ident.Boot(r.Uint())
	}
}

// Save stores the peers' marks and latest runs, if they have changed.
func (b *Marks) Save() {
	if !b.hasChanged {
		return
	}
	b.hasChanged = false
	var saved []byte
	for _, n := range slices.Sorted(maps.Keys(b.mesh.links)) {
		if k := b.mesh.links[n]; k.marks.highest.Since != 0 {
			saved = wire.Uint(appendMark(appendMark(wire.Fixed(saved, n), k.marks.highest), k.marks.first), k.boot)
		}
	}
	b.mesh.store.Put(marksKey, saved)
}
