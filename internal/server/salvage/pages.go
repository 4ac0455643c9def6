package salvage

import (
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
		for _, m := range messages {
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
	if err != nil || !ok || page.From != block.From || page.To > end {
		return page, nil, err
	}
	extent := cold.Extent{From: page.From, To: page.From + uint64(page.HeadBytes)}
	if (queue.Holes{Bytes: s.unreadable}).Touch(cold.Piece{Extent: extent}) {
		return page, nil, nil
	}
	if page.HeadBytes > len(head) {
		head, err = s.read(extent)
	}
	_, messages := queue.ReadPage(head)
	return page, messages, err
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
