package salvage

import (
	"errors"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/wreck"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// Both errors pass, and the caller begins again with a new Survey.
var (
	ErrNoLeader = errors.New("the queue has no leader, and salvage needs one. If that lasts, first do what `drover explain` says of the queue, " +
		"which may be `drover recover`, and then salvage it")
	ErrChanged = errors.New("the queue changed while it was being examined, or a copy failed to answer")
)

// Ask puts a question to a node, and blocks until it has answered or is taken for silent.
type Ask func(ident.Node, wreck.Question) wreck.Answer

// Survey says what a running queue has lost on every copy. It changes nothing until Accept.
//
// A wreck is cleared in steps, each from a new Survey, and each step is safe by itself. So
// nothing records a salvage in progress, and one that was interrupted is simply run again:
//
//	the copies have stopped at lost entries    one copy gets a stand-in for each (queue.Gap)
//	messages touch lost bytes                  the queue commits their loss (queue.GiveUp)
//	no message touches the lost bytes          the leader's files get zeros there
//
// Ordinary repair takes the first and the last to the other copies.
type Survey struct {
	// Damaged says that some copy has damage, be it lost or not.
	Damaged bool
	// Unheard are the voters that may have what the others lack. They are silent, or too far behind to say.
	Unheard []ident.Node
	// Entries are those at which the copies have stopped. Nobody knows which messages they held.
	Entries []rejoin.EntryID
	// Messages counts the messages that are lost, and Pieces says where they were. One piece
	// stands for a whole page if the page's head is lost.
	Messages int
	Pieces   []cold.Piece

	ask   Ask
	group ident.Group
	// copies have answered. The first is the subject: the leader, or the best copy that has stopped.
	copies   []copyOf
	loss     queue.Loss
	revision uint64
	// unreadable are the bytes of loss, and those that were given up before.
	unreadable cold.Set
	// heads were found intact in blocks that are damaged on every copy. They are not among the lost bytes.
	heads []rescuedHead
}

type copyOf struct {
	node ident.Node
	wreck.Condition
	// remnants is its last answer to ReadDamaged, and has all its damaged blocks within asked.
	remnants wreck.Answer
	asked    cold.Extent
}

// NewSurvey examines a queue's copies on the given nodes.
func NewSurvey(ask Ask, g ident.Group, nodes []ident.Node) (*Survey, error) {
	s := &Survey{ask: ask, group: g}
	var heard []ident.Node
	var copies []copyOf
	for _, n := range nodes {
		if a := ask(n, wreck.Question{Verb: wreck.Describe, Group: g}); a.OK {
			heard, copies = append(heard, n), append(copies, copyOf{node: n, Condition: a.Condition})
			s.Damaged = s.Damaged || len(a.Condition.Damaged)+len(a.Condition.Lacking) > 0
		}
	}
	subject, ok := chooseSubject(copies)
	if !ok {
		return nil, ErrNoLeader
	}
	entries, bytes := s.compare(subject, heard)
	if subject.Stopped {
		// A copy that has applied an entry will offer a checkpoint that is past it.
		isApplied := func(e rejoin.EntryID) bool {
			return slices.ContainsFunc(s.copies, func(c copyOf) bool { return c.Applied.Index >= e.Index })
		}
		s.Entries = slices.DeleteFunc(entries, isApplied)
		return s, nil
	}
	for _, e := range entries {
		s.loss.Entries = append(s.loss.Entries, e.Index)
	}
	if s.loss.Bytes = bytes; len(entries)+len(bytes) == 0 {
		return s, nil
	}
	return s, s.findMessages()
}

func chooseSubject(copies []copyOf) (best copyOf, ok bool) {
	for _, c := range copies {
		isBetter := !ok || c.Leading && !best.Leading || c.Leading == best.Leading && best.Last.Behind(c.Last)
		if (c.Leading || c.Stopped) && isBetter {
			best, ok = c, true
		}
	}
	return best, ok
}

// compare asks the other copies about the subject's damage, and returns what none of them can read.
// A copy is believed to have whatever it does not know to be damaged. Repair asks it for those very
// bytes, so it soon knows.
func (s *Survey) compare(subject copyOf, heard []ident.Node) (entries []rejoin.EntryID, bytes cold.Set) {
	s.copies, entries, bytes = []copyOf{subject}, slices.Clone(subject.Damaged), subject.Unreadable
	told := []ident.Node{subject.node}
	for _, n := range heard {
		if n == subject.node {
			continue
		}
		a := s.ask(n, wreck.Question{Verb: wreck.Describe, Group: s.group, Entries: subject.Damaged})
		c := copyOf{node: n, Condition: a.Condition}
		// A copy that is far behind may have in its log what the subject has since moved to a page.
		isBehind := c.Last.Index != 0 && c.Last.Index+1 < subject.FirstIndex
		if a.OK && !isBehind {
			told = append(told, n)
		}
		if !a.OK || member.Era(c.Applied.Term) != member.Era(subject.Applied.Term) {
			continue // In another era an index or an address may mean other bytes.
		}
		s.copies = append(s.copies, c)
		entries = slices.DeleteFunc(entries, func(e rejoin.EntryID) bool { return slices.Contains(c.Sound, e) })
		bytes = bytes.Minus(c.Held.Minus(c.Unreadable))
	}
	for _, m := range subject.Config.Members {
		if m.MayVote() && !slices.Contains(told, m.Node) {
			s.Unheard = append(s.Unheard, m.Node)
		}
	}
	return entries, bytes
}

func (s *Survey) askSubject(q wreck.Question) (wreck.Answer, error) {
	q.Group = s.group
	if a := s.ask(s.copies[0].node, q); a.OK {
		return a, nil
	}
	return wreck.Answer{}, ErrChanged
}

// Loses reports whether Accept would give anything up.
func (s *Survey) Loses() bool { return len(s.Entries)+len(s.Pieces) > 0 }

// Digest is the same for two surveys that find the same loss.
func (s *Survey) Digest() string {
	h := fnv.New64a()
	fmt.Fprint(h, s.group, s.Entries, s.Pieces)
	return fmt.Sprintf("%016x", h.Sum64())
}

// SetAside has each copy set aside what a snapshot replaced, since that may include messages which are about
// to be given up. It returns the nodes that have not done so.
func (s *Survey) SetAside() (failed []ident.Node) {
	for _, c := range s.copies {
		if c.KeepsReplaced && len(s.Pieces) > 0 && !s.ask(c.node, wreck.Question{Verb: wreck.SetAside, Group: s.group}).OK {
			failed = append(failed, c.node)
		}
	}
	return failed
}

// Accept takes the next step. SetAside comes first.
func (s *Survey) Accept() (err error) {
	switch {
	case len(s.Entries) > 0:
		var lastTerm uint64
		for _, c := range s.copies {
			lastTerm = max(lastTerm, c.Last.Term)
		}
		standIn := queue.EncodeEntry(0, []queue.Op{{Kind: queue.Gap, First: lastTerm}})
		_, err = s.askSubject(wreck.Question{Verb: wreck.Bridge, Entries: s.Entries, Data: standIn})
	case len(s.Pieces) > 0:
		_, err = s.askSubject(wreck.Question{Verb: wreck.GiveUp, Revision: s.revision, Loss: s.loss})
	case s.copies[0].Leading:
		err = s.fill()
	}
	return err
}

// fillBytes is how much one question writes.
const fillBytes = 128 * cold.BlockBytes

// fill writes the blocks that the leader lacks, with zeros where no copy has the bytes. No
// message refers to those any more, but a move or a page cannot be completed without them.
func (s *Survey) fill() error {
	for _, e := range s.copies[0].Lacking {
		for ; e.From < e.To; e.From += fillBytes {
			part := cold.Extent{From: e.From, To: min(e.From+fillBytes, e.To)}
			data, err := s.read(part)
			if err == nil {
				_, err = s.askSubject(wreck.Question{Verb: wreck.Fill, Extent: part, Data: data})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// read returns all of e, from any copies. It has zeros where the bytes are lost.
func (s *Survey) read(e cold.Extent) ([]byte, error) {
	data := make([]byte, e.Len())
	for _, rest := range cold.SetOf(e).Minus(s.unreadable) {
		for rest.Len() > 0 {
			start := s.readStart(rest)
			if len(start) == 0 {
				return nil, ErrChanged
			}
			rest.From += uint64(copy(data[rest.From-e.From:rest.To-e.From], start))
		}
	}
	return data, nil
}

func (s *Survey) readStart(e cold.Extent) []byte {
	for _, h := range s.heads {
		if h.From <= e.From && e.From < h.To {
			return h.data[e.From-h.From:]
		}
	}
	for _, c := range s.copies {
		readable := cold.SetOf(cold.Extent{From: e.From, To: min(e.To, e.From+fillBytes)}).Minus(c.Unreadable)
		if len(readable) == 0 || readable[0].From != e.From {
			continue
		}
		if a := s.ask(c.node, wreck.Question{Verb: wreck.Read, Group: s.group, Extent: readable[0]}); a.OK {
			return a.Data
		}
	}
	return nil
}
