package queuehost

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

const (
	// A queue is in use until it has been silent for rhythmPauses of its longest recent pauses. Messages that come at random then
	// almost never find it on a shelf. To board and to wake cost as much as three messages.
	rhythmPauses = 8
	// rhythmMax bounds that wait, and a longer pause is no rhythm. To keep a copy awake for so long costs the collector more than a wake does.
	rhythmMax = 3 * time.Minute
)

// A rhythm is the longest recent pause between a queue's messages. Pauses are by the queue's clock, so they include time on a shelf.
// The wait for its first message is none: it shows only how long its clients took to start.
type rhythm struct{ pause time.Duration }

// note takes the pause before a message. Older pauses fade with time and not with messages, so a burst does not hide the silence before it.
func (r *rhythm) note(pause time.Duration) {
	if r.pause = max(r.pause-pause/rhythmPauses, 0); pause < rhythmMax {
		r.pause = max(r.pause, pause)
	}
}

// UsualSilence is how long a queue may be without entries and yet be in regular use. It is zero for one that has had no message since it woke.
func (h *Host) UsualSilence(g ident.Group) time.Duration {
	if m := h.machines[g]; m != nil {
		return min(rhythmPauses*m.rhythm.pause, rhythmMax)
	}
	return 0
}
