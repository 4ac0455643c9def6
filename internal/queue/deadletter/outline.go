package deadletter

import (
	"bytes"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Every round routes the letters that wait, from the oldest on, so that a target gets a later one only if no earlier
// one is for it. If their bodies filled the round's memory, no later letter would ever be reached. So while there are
// later ones, a letter that waits is kept as an outline, which lacks the body. That is read again when it is sent.

// outlineOverheadBytes is roughly what an outline takes beside its headers, and the keys that they name.
const outlineOverheadBytes = 256

// Bytes is the size of the whole message, even if m is an outline.
func (m *Message) Bytes() int { return len(m.Payload) + m.omittedBytes }

func (m Message) outline() Message {
	m.Payload, m.omittedBytes = bytes.Clone(m.Payload[:len(m.Payload)-m.BodyBytes]), m.BodyBytes
	m.MoreKeys, m.Avoid = cloneAll(m.MoreKeys), cloneAll(m.Avoid)
	return m
}

// cloneAll lets go of any payload that the strings point into.
func cloneAll(all []string) (clones []string) {
	for _, s := range all {
		clones = append(clones, strings.Clone(s))
	}
	return clones
}

func outlineBytes(m Message) int { return 2*len(m.Payload) + outlineOverheadBytes }

// reviewOutlines follows a round that leaves p. If it makes room for further letters, the next round need not pause.
func (f *Forwarder) reviewOutlines(p *plan) {
	for position, m := range f.outlines {
		if _, ok := p.unfinished(position); !ok {
			f.source.GiveBack(outlineBytes(m))
			delete(f.outlines, position)
		}
	}
	for _, l := range p.letters {
		m, loaded := f.messages[l.position]
		if _, outlined := f.outlines[l.position]; loaded && !outlined && f.leftSomeOut {
			if m = m.outline(); !f.source.Borrow(outlineBytes(m)) {
				continue
			}
			f.outlines[l.position], f.triedThrough = m, 0
			f.source.StepSoon()
		}
		if _, outlined := f.outlines[l.position]; outlined {
			delete(f.messages, l.position)
		}
	}
}

func (f *Forwarder) dropOutlines() {
	for _, m := range f.outlines {
		f.source.GiveBack(outlineBytes(m))
	}
	f.outlines = make(map[uint64]Message)
}

// rereads shares out the bodies that one round may read again. Full targets refuse theirs round after round, so they take turns.
type rereads struct {
	// from is the first position whose turn it is, and next the one that the next round begins at.
	from, next uint64
	bytes      int
	// barred are the targets of letters that must wait for their turns. They get no later letter in this round.
	barred map[ident.Group]bool
}

// admit reports whether an outline's letter may go to one more target in this round. As with any letter, all targets get it if one does.
func (r *rereads) admit(position uint64, m *Message, goesToAnother bool) bool {
	if position < r.from || r.next != 0 {
		return false
	}
	if r.bytes >= roundBytes/2 && !goesToAnother {
		r.next = position
		return false
	}
	r.bytes += m.Bytes()
	return true
}
