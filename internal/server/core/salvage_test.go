package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/wal"
)

func TestWhatARecoveryGaveUpIsSetAsideEvenIfTheQueueWasDeletedSince(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		copies, others := r.holders(q.Group)
		survivor, lost, via := copies[0], copies[1:], others[0]
		r.isolate(survivor)
		r.client(via, q).publish("only two copies have this")
		r.crash(lost...)
		survivor.cut = false
		r.RunFor(8 * time.Second)
		r.recover(via, r.assess(via, q.Group, copies))
		call(r, via, func(done func(int, error)) {
			r.client(via, q).queue.Seal(session.SealOptions{}, func() bool { return true }, done)
		})
		r.do(via, meta.DeleteQueue{Group: q.Group})

		r.start(lost...)
		r.await("the old copies have gone", func() bool { with, _ := r.holders(q.Group); return len(with) == 0 })
		for _, n := range copies {
			if kept := len(wal.ListAside(n.disk)) > 0; kept != (n != survivor) {
				r.Errorf("%s has set a copy aside: %v", n.name, kept)
			}
		}
	})
}

func TestARecoveryDoesNotSayThatItGivesUpANodeWithoutACopy(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		copies, others := r.holders(q.Group)
		r.crash(copies...)
		r.RunFor(8 * time.Second)
		if p := r.assess(others[0], q.Group, append(copies, others[1])); len(p.Missing) != len(copies) {
			r.Errorf("it would give up %v", p.Missing)
		}
	})
}
