package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// On a slow network a leader is patient, and so leads on through a cut. It has nothing to commit either.
func TestAnIdleQueueDoesNotExpireByAnOutageThatItsLeaderSitsOut(t *testing.T) {
	for _, expires := range []time.Duration{20 * time.Second, 30 * time.Second} { // The first ends during the cut.
		t.Run(fmt.Sprint(expires), func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				via, usual := r.nodes[0], r.net.Delay
				q := r.do(via, meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-expires": expires.Milliseconds()}}).Queue
				r.client(via, q).publish("m")
				exists := func() bool {
					with, _ := r.holders(q.Group)
					return len(with) > 0
				}
				r.RunFor(5 * time.Second)
				r.net.Delay = func(from, to string) time.Duration { return 250*time.Millisecond + usual(from, to) }
				r.RunFor(7 * time.Second)
				r.nodes[0].cut, r.nodes[1].cut = true, true
				r.RunFor(9 * time.Second)
				r.nodes[0].cut, r.nodes[1].cut, r.net.Delay = false, false, usual
				if r.RunFor(expires - 14*time.Second); !exists() {
					r.Fatal("the outage has counted towards the expiry")
				}
				if r.RunFor(25 * time.Second); exists() {
					r.Error("the queue has not expired")
				}
			})
		})
	}
}
