package group

import (
	"cmp"
	"iter"
	"math/bits"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// The sizes of a state's arrays. A scene's budget must stay within them.
const (
	nodesMax   = 6
	entriesMax = 12
	lateMax    = 2
	disksMax   = 2
)

// Node is a node and the one replica that it may hold. The first is A.
type Node uint8

// The nodes.
const (
	A Node = iota
	B
	C
	D
	E
	F
)

func (n Node) String() string { return string(rune('A' + n)) }

// Replica is the ID of the node's replica.
func (n Node) Replica() ident.Replica { return ident.Replica(n + 1) }

func (n Node) id() ident.Node { return ident.Node(n + 1) }

func nodeOf[ID ident.Node | ident.Replica](id ID) Node { return Node(cmp.Or(id>>32, id) - 1) }

// set has a bit for each node.
type set uint8

func only(n Node) set         { return 1 << n }
func (s set) has(n Node) bool { return s&only(n) != 0 }
func (s set) size() int       { return bits.OnesCount8(uint8(s)) }

func (s set) all() iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for rest := uint8(s); rest != 0 && yield(Node(bits.TrailingZeros8(rest))); rest &= rest - 1 {
		}
	}
}

// term holds an era in its high bits, and the term within that era in the others.
type term uint8

const (
	termBits = 5
	erasMax  = 1 << (8 - termBits)
)

var eraSpan = member.NextEra(0, 0)

func (t term) era() uint8    { return uint8(t >> termBits) }
func (t term) within() uint8 { return uint8(t) % (1 << termBits) }
func (t term) real() uint64  { return uint64(t.era())*eraSpan + uint64(t.within()) }
func termOf(t uint64) term   { return term(member.Era(t)<<termBits + t%eraSpan) }

// entry has no data: with one leader in a term, its index and term tell it from all
// others. If it is a membership change, it names the configuration that results.
type entry struct {
	term   term
	config configID
}

// log is the entries that follow the committed start, which is in term 1.
// Invariant: entries[length:] is zero.
type log struct {
	length  uint8
	entries [entriesMax]entry
}

func (l *log) append(e entry) {
	l.entries[l.length] = e
	l.length++
}

func (l log) upTo(index uint8) log {
	clear(l.entries[index:])
	l.length = index
	return l
}

func (l *log) termAt(index uint8) term {
	if index == 0 {
		return 1
	}
	return l.entries[index-1].term
}

// position is the index and term of an entry.
type position struct {
	index uint8
	term  term
}

func (l *log) at(index uint8) position { return position{index, l.termAt(index)} }
func (l *log) last() position          { return l.at(l.length) }
func (l *log) holds(p position) bool   { return p.index <= l.length && l.termAt(p.index) == p.term }

// lastBefore returns the last entry from before an era, or the start if there is none.
func (l *log) lastBefore(era uint8) position {
	index := l.length
	for index > 0 && l.termAt(index).era() >= era {
		index--
	}
	return l.at(index)
}

func (p position) real() rejoin.EntryID {
	return rejoin.EntryID{Index: uint64(p.index), Term: p.term.real()}
}

func (p position) behind(other position) bool { return p.real().Behind(other.real()) }

// shared returns how many entries the two logs have in common.
func (l *log) shared(other *log) (n uint8) {
	for n < min(l.length, other.length) && l.entries[n] == other.entries[n] {
		n++
	}
	return n
}

// presence says whether a disk holds the replica.
type presence uint8

const (
	missing presence = iota // not yet
	present
	erased  // no longer, and it has a tombstone
	emptied // The disk is gone for good.
)

// store is what a node has written about the group.
type store struct {
	presence presence
	term     term
	commit   uint8
	log      log
	level    trust.Level
	diverged bool
	filling  bool
	holes    bodies
	vote     set // at most one
	excused  set
	witness  witness
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

// replica is all that one node knows.
type replica struct {
	// store is what it has written, and disk is what of that it has synced.
	store
	disk store

	known     uint8 // the commit index, which is written only along with something else
	role      role
	caretaker bool
	mayBegin  bool // it is the run of the first member that the first configuration names, and has yet to make its replica
	votes     set
	match     [nodesMax]uint8
	suspended set
	askers    [nodesMax]askers
	rejoin    rejoinID
}

// applied is the index up to which changes are in effect. Only synced entries are applied.
func (r *replica) applied() uint8 { return min(r.known, r.disk.log.length) }

// savedDisk is a copy of a node's disk, which may come back later.
type savedDisk struct {
	of   set // at most one
	disk store
	// suspended are the nodes that were suspended when the copy was made, and ever since.
	suspended set
}

// testament is what a replica has said of itself after it suspended a member. Any answer may pass it on.
type testament struct {
	heir set // at most one
	term term
	last position
	// standing says that the suspension has held ever since, and heeded that it had when the heir last restarted.
	standing, heeded bool
}

// history is what no node knows. It serves the checks and the fault model.
type history struct {
	// branches[0] is all that has been committed. After a waiver there may be a second.
	branches [2]log
	// waived says that an operator has given up a disk that still exists.
	waived bool
	// led has a bit for each term that has had a leader.
	led [erasMax]uint32
}

// State is a group, its network and what may still happen to it.
type State struct {
	replicas [nodesMax]replica
	late     [lateMax]message
	saved    [disksMax]savedDisk
	// testaments has the last that each node has left.
	testaments [nodesMax]testament
	// boots counts each node's restarts, if the scene has witnesses.
	boots [nodesMax]uint8
	// reached is the highest term that each node has ever been in.
	reached [nodesMax]term
	// damaged have lost synced writes, and have yet to catch up.
	damaged set
	// away are the disks that are intact, but have another running in their place.
	away set
	left Budget
	history
}
