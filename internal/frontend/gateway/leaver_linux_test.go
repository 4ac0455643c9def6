package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// uncover returns the calls that the broker has had by the time that a competitor of the first channel may go ahead.
func (r *rig) uncover(meanwhile func()) (callsThen <-chan []string) {
	then := make(chan []string, 1)
	r.onLoop(func() {
		done := func() { then <- slices.Clone(r.broker.calls) }
		if !r.broker.sinks[0].Uncover(done) {
			done()
		}
		meanwhile()
	})
	return then
}

func TestAConnectionThatTheNodeHasClosedHasLeftBeforeItIsReleased(t *testing.T) {
	r := newRig(t, Options{CloseTimeout: time.Hour})
	r.clog()
	r.onLoop(func() {
		ch := r.broker.sinks[0].(*channel)
		same(t, ch.HasLeft(), false)
		ch.conn.fail(amqp.Errorf(amqp.ConnectionForced, "a test"), 0)
		same(t, ch.HasLeft(), true)
	})
	r.finishTurn()
	same(t, slices.Contains(r.calls(), "evict"), false)
}

func TestACompetitorWaitsForACloseThatLiesBehindOtherRequests(t *testing.T) {
	for name, closing := range map[string][]byte{
		"channel":    methods(1, &amqp.ChannelClose{}),
		"connection": methods(0, &amqp.ConnectionClose{}),
	} {
		for _, requests := range []int{1, 2500} { // The reader stops long before the end of the latter.
			r := newRig(t, Options{})
			c := r.open()
			declares := methods(1, &amqp.QueueDeclare{Queue: "slow", Passive: true, NoWait: true})
			c.write(declares, slices.Repeat(methods(1, &amqp.BasicRecoverAsync{}), requests), closing)
			eventually(t, "the first request", func() bool { return r.hasCalled("declare") })

			callsThen := r.uncover(func() { r.opts.Loop.After(50*time.Millisecond, r.broker.resume) })

			if calls := <-callsThen; !slices.Contains(calls, "close") {
				t.Errorf("the close of the %s, behind %d requests, had not been served after %d calls", name, requests, len(calls))
			}
		}
	}
}

func TestACompetitorDoesNotWaitForEverForACloseThatMakesNoProgress(t *testing.T) {
	r := newRig(t, Options{})
	r.open().send(1, &amqp.QueueDeclare{Queue: "slow"}, &amqp.ChannelClose{})
	eventually(t, "the request", func() bool { return r.hasCalled("declare") })
	same(t, slices.Contains(<-r.uncover(func() {}), "close"), false)

	r.onLoop(func() {
		if r.broker.sinks[0].Uncover(func() {}) {
			t.Error("the next competitor waits for the same stall")
		}
	})
}

func TestACompetitorDoesNotWaitForAClientWhoseInputIsServed(t *testing.T) {
	r := newRig(t, Options{})
	r.open()
	eventually(t, "a look that needs no wait", func() (isPrompt bool) {
		r.onLoop(func() { isPrompt = !r.broker.sinks[0].Uncover(func() {}) })
		return isPrompt
	})
}
