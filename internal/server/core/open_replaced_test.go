package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/test/known"
)

// deliversWhatOnlyAnAbsentCopyHasSound damages a backlog's last message on two copies, after some later ones that the third has missed.
func deliversWhatOnlyAnAbsentCopyHasSound(t *testing.T, later int) {
	r := newRig(t, 1, 3)
	bodies, away := padded("message", tailInLog), r.nodes[2]
	q := r.backlog(stored(bodies))
	r.crash(away)
	r.client(r.nodes[0], q).publish(stored(padded("later", later))...)
	r.RunFor(2 * time.Minute)
	for _, n := range r.nodes[:2] {
		r.harm(n, memdisk.BadSectors, "."+nameOf(bodies[tailInLog-1]))
	}
	r.start(away)
	c := r.client(r.nodes[0], q)
	c.consume()
	if r.RunFor(time.Minute); len(c.got) < len(bodies) {
		r.Errorf("only %d messages have come unaided", len(c.got))
	}
}

func TestOneSoundCopyNeedsNoOperatorIfItHasMissedNoMessage(t *testing.T) {
	deliversWhatOnlyAnAbsentCopyHasSound(t, 0)
}

func TestOneSoundCopyNeedsNoOperatorIfItHasMissedTheRestOfItsBlock(t *testing.T) {
	known.Bug(t, "only-sound-copy-needs-an-operator", `only \d+ messages have come unaided`)
	deliversWhatOnlyAnAbsentCopyHasSound(t, 300)
}
