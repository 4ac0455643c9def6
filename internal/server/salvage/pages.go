package salvage

import (
	"cmp"

	"github.com/drover-mq/drover/internal/control/wreck"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// findMessages finds the messages that touch the lost bytes. The leader knows those whose
// details it has in memory, and the heads of the pages name the rest.
func (s *Survey) findMessages() error {
	a, err := s.askSubject(wreck.Question{Verb: wreck.Expose, Loss: s.loss})
	if err != nil {
		return err
	}
	e := a.Exposure
	s.revision, s.Pieces, s.Messages, s.unreadable = e.Revision, e.AtHand, len(e.AtHand), s.loss.Bytes
	for id := range e.Middles {
		if err := s.walk(queue.LineID(id), &e); err != nil {
			return err
		}
	}
	return nil
}

// walk follows a line's pages as far as the last lost byte. If it meets a page whose head is
// lost it goes on to the end, since what that page held is what the others do not account for.
func (s *Survey) walk(id queue.LineID, e *queue.Exposure) error {
	middle, unaccounted := cold.Extent{From: e.Middles[id].From, To: e.Ends[id]}, e.Middles[id]
	givenUp := queue.Holes{Bytes: e.GivenUp}
	lost := queue.Holes{Bytes: cold.SetOf(middle).Intersect(s.loss.Bytes).Minus(e.GivenUp)}
	var headless []cold.Extent
	for at := middle.From; at < middle.To && len(lost.Bytes) > 0; {
		if len(headless) == 0 && at >= lost.Bytes[len(lost.Bytes)-1].To {
			break
		}
		block := cold.Extent{From: at, To: at + cold.BlockBytes}
		page, messages, err := s.readHead(block, middle.To)
		if err != nil {
			return err
		}
		// Pages that were given up before are in no sum any more, even if a copy has since brought their heads back.
		if wasGivenUp := givenUp.Touch(cold.Piece{Extent: cold.Extent{From: at, To: at + 1}}); wasGivenUp || len(messages) == 0 {
			if continues := len(headless) > 0 && headless[len(headless)-1].To == at; continues || !wasGivenUp {
				headless = append(headless, block)
			}
			at = block.To
			continue
		}
		for _, m := range e.Culled.Left(page.From, messages) {
			if unaccounted.Subtract(&m); lost.Touch(m.Piece()) && !givenUp.Touch(m.Piece()) {
				s.Pieces, s.Messages = append(s.Pieces, m.Piece()), s.Messages+1
			}
		}
		at = page.To
	}
	if len(headless) == 0 {
		return nil
	}
	pages := cold.SetOf(headless...)
	for _, p := range pages {
		s.Pieces = append(s.Pieces, cold.Piece{Extent: p})
	}
	unaccounted.From = pages[0].From
	*s.loss.PagesOf(id), s.loss.Bytes, s.Messages = unaccounted, s.loss.Bytes.Union(pages), s.Messages+unaccounted.Messages
	return nil
}

// readHead returns no messages unless a page starts in a block, and all of its head can be read.
func (s *Survey) readHead(block cold.Extent, end uint64) (queue.Page, []queue.Message, error) {
	head, err := s.read(block)
	page, ok := queue.PeekPage(head)
	extent := cold.Extent{From: block.From, To: block.From + uint64(max(page.HeadBytes, 1))}
	switch {
	case err != nil:
	case (queue.Holes{Bytes: s.unreadable}).Touch(cold.Piece{Extent: extent}):
		head, err = s.rescueHead(block.From, end)
	case ok && page.From == block.From && page.HeadBytes > len(head):
		head, err = s.read(extent)
	}
	page, messages := queue.ReadPage(head)
	if err != nil || page.From != block.From || page.To > end {
		return page, nil, err
	}
	return page, messages, nil
}

type rescuedHead struct {
	cold.Extent
	data []byte
}

// rescueHead looks for a head that is intact on some copy, though its block is damaged on all. Then only the messages
// in that block are lost, and fill writes the head back.
func (s *Survey) rescueHead(address, end uint64) (head []byte, err error) {
	for i := range s.copies {
		head = queue.IntactHead(s.group, address, func(blocks cold.Extent) []byte {
			data, failure := s.readUnchecked(&s.copies[i], blocks, end)
			err = cmp.Or(err, failure)
			return data
		})
		if err != nil {
			return nil, err
		}
		if head != nil {
			rescued := cold.Extent{From: address, To: address + uint64(len(head))}
			s.heads = append(s.heads, rescuedHead{rescued, head})
			s.unreadable, s.loss.Bytes = s.unreadable.Minus(cold.Set{rescued}), s.loss.Bytes.Minus(cold.Set{rescued})
			return head, nil
		}
	}
	return nil, nil
}

// readUnchecked is read, with what is left on one copy in place of the zeros. It asks ahead, up to end, since a walk
// that has lost a head tries every block. It returns so many bytes even if it fails.
func (s *Survey) readUnchecked(c *copyOf, blocks cold.Extent, end uint64) ([]byte, error) {
	data := make([]byte, blocks.Len())
	if blocks.To > end {
		return data, nil
	}
	sound, err := s.read(blocks)
	if err != nil {
		return data, err
	}
	copy(data, sound)
	if !c.asked.Covers(blocks) {
		c.asked = cold.Extent{From: blocks.From, To: end}
		c.remnants = s.ask(c.node, wreck.Question{Verb: wreck.ReadDamaged, Group: s.group, Extent: c.asked})
		if !c.remnants.OK || len(c.remnants.Data) != len(c.remnants.Addresses)*cold.BlockBytes {
			return data, ErrChanged
		}
		if found := c.remnants.Addresses; len(found) == wreck.RemnantsMax {
			c.asked.To = found[len(found)-1] + cold.BlockBytes
		}
	}
	lost := cold.SetOf(blocks).Intersect(s.unreadable)
	for i, at := range c.remnants.Addresses {
		for _, e := range lost.Intersect(cold.Set{{From: at, To: at + cold.BlockBytes}}) {
			copy(data[e.From-blocks.From:e.To-blocks.From], c.remnants.Data[i*cold.BlockBytes+int(e.From-at):])
		}
	}
	return data, nil
}

// Remains is what can be read of a message that is lost, or of a page whose head is.
type Remains struct {
	// Entry is the log entry that held it, or zero. From is where it began, in that entry or in the cold files.
	Entry uint64 `json:"entry,omitempty"`
	From  uint64 `json:"from"`
	Bytes uint64 `json:"bytes"`
	// These are empty unless its start can be read.
	Exchange   string `json:"exchange,omitempty"`
	RoutingKey string `json:"routing_key,omitempty"`
	MessageID  string `json:"message_id,omitempty"`
	// Fragments are the parts that some copy can read, as they are stored: the route, the properties, the body.
	Fragments []Fragment `json:"fragments,omitempty"`
}

// Fragment is some bytes at an offset.
type Fragment struct {
	Offset uint64 `json:"offset"`
	Data   []byte `json:"data_base64"`
}

// Remains reads what is left of one of Pieces. An entry has one checksum, so nothing is left of what it held.
func (s *Survey) Remains(p cold.Piece) (Remains, error) {
	r := Remains{Entry: p.Entry, From: p.From, Bytes: p.Len()}
	if p.Entry != 0 {
		return r, nil
	}
	for _, e := range cold.SetOf(p.Extent).Minus(s.unreadable) {
		data, err := s.read(e)
		if err != nil {
			return r, err
		}
		r.Fragments = append(r.Fragments, Fragment{e.From - p.From, data})
		if m := new(Message); e.From == p.From && m.fill(data) {
			r.Exchange, r.RoutingKey, r.MessageID = m.Exchange, m.RoutingKey, m.MessageID
		}
	}
	return r, nil
}
