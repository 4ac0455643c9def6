package controller_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestALookupSaysForHowLongItsNameHasHadNoQueue(t *testing.T) {
	r := newRig(t, 1, 3, 3)
	h := r.metaLeader()
	missingFor := func() time.Duration {
		var answer error
		h.loop.Post(func() { h.feed.LookupFresh("/", "q", func(_ *meta.Queue, err error) { answer = err }) })
		r.until("the lookup is answered", time.Second, func() bool { return answer != nil })
		return meta.MissingFor(answer)
	}
	q := h.do(meta.DeclareQueue{VHost: "/", Name: "q", Durable: true}).Queue
	r.world.RunFor(time.Minute)
	h.do(meta.DeleteQueue{Group: q.Group})
	r.world.RunFor(10 * time.Second)
	if got := missingFor(); got < 10*time.Second || got > 11*time.Second {
		t.Errorf("10 s after the deletion it has been missing for %v", got)
	}
}
