package queuehost

import (
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A mark says that the time of a queue or a shelf had reached some value when one machine's clocks read so much.
// Each copy keeps one in its checkpoints, and a new copy gets its first with the snapshot that makes it. So every copy can
// tell after a restart how much time has certainly passed, although it came by a move and no entry names its machine.
type mark struct {
	reachedMillis            int64
	boot                     uint64
	uptimeMillis, wallMillis int64
}

// markAt returns the encoded mark of a clock that reads at least so much now.
func (h *Host) markAt(reachedMillis int64) []byte {
	uptime := h.options.Uptime
	b := wire.Fixed(wire.Int(make([]byte, 0, 32), reachedMillis), uptime.Boot)
	return wire.Int(wire.Int(b, (uptime.AtStart+h.loop.Now()).Milliseconds()), h.loop.Wall().UnixMilli())
}

func readMark(encoded []byte) (_ mark, isValid bool) {
	r := wire.NewReader(encoded)
	m := mark{r.Int(), r.Fixed(), r.Int(), r.Int()}
	return m, r.Err() == nil
}

// AdoptMark restates another machine's mark by this one's clocks. The time that it has travelled is not counted.
func (h *Host) AdoptMark(encoded []byte) []byte {
	if m, isValid := readMark(encoded); isValid {
		return h.markAt(m.reachedMillis)
	}
	return nil
}

// NewShelfMark is the mark of a shelf that this node forms now. Its clock starts as the loop's.
func (h *Host) NewShelfMark() []byte { return h.markAt(h.loop.Now().Milliseconds()) }

// resume raises the clock to what a mark of this machine's vouches for.
func (c *clock) resume(encoded []byte) {
	then, isValid := readMark(encoded)
	if !isValid || c.accuracy == protocol.Exact {
		return
	}
	now, _ := readMark(c.host.markAt(0))
	passedMillis := now.uptimeMillis - then.uptimeMillis - 1 // Both were rounded down.
	switch wallMillis := now.wallMillis - then.wallMillis; {
	case now.boot == 0 || then.boot == 0:
		passedMillis = 0
	case now.boot != then.boot && wallMillis >= -wallsAgree.Milliseconds():
		passedMillis = min(passedMillis, wallMillis) // The uptime may have lost its file. Only a wall clock that has run backwards is certainly wrong.
	}
	c.offset = max(c.offset, c.offsetOf(then.reachedMillis+max(passedMillis, 0)))
}

// Mark implements multiraft.Timekeeper. A queue without a deadline waits for nothing, and needs none.
func (m *Machine) Mark() []byte {
	if m.state().Deadline() == queue.Never || m.host.options.Version() < version.Sixth {
		return nil
	}
	return m.host.markAt(m.clock.nowMillis())
}

// Resume implements multiraft.Timekeeper.
func (m *Machine) Resume(mark []byte) { m.clock.resume(mark) }

// Mark implements multiraft.Keeper.
func (s *Shelf) Mark() []byte { return s.host.markAt(s.clock.nowMillis()) }

// SeatMark implements multiraft.Keeper.
func (s *Shelf) SeatMark(seat int) []byte {
	n := readNote(s.seats.SeatNote(seat))
	if n.dueMillis == queue.Never {
		return nil
	}
	return s.host.markAt(s.clock.nowMillis() + n.aheadMillis)
}
