package core

import (
	"fmt"
	"slices"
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

// expiringQueue declares an idle queue with a message, and slows the network 5 s later. It returns a test for the queue's existence.
func (r *rig) expiringQueue(expires, delay time.Duration) (exists func() bool) {
	via, usual := r.nodes[0], r.net.Delay
	q := r.do(via, meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-expires": expires.Milliseconds()}}).Queue
	r.client(via, q).publish("m")
	r.RunFor(5 * time.Second)
	r.net.Delay = func(from, to string) time.Duration { return delay + usual(from, to) }
	return func() bool {
		with, _ := r.holders(q.Group)
		return len(with) > 0
	}
}

func TestAShortOutageStartsTheWaitForExpiryAgain(t *testing.T) {
	const ms = time.Millisecond
	for _, delay := range []time.Duration{0, 250 * ms} {
		for _, from := range []time.Duration{12000 * ms, 20300 * ms, 27700 * ms, 29500 * ms} { // The last spans the deadline.
			for _, outage := range []time.Duration{2050 * ms, 3000 * ms, 4000 * ms} {
				t.Run(fmt.Sprint(delay, from, outage), func(t *testing.T) {
					eachSeed(t, 3, func(r *rig) {
						exists := r.expiringQueue(30*time.Second, delay)
						r.RunFor(from - 5*time.Second)
						r.nodes[0].cut, r.nodes[1].cut = true, true
						r.RunFor(outage)
						r.nodes[0].cut, r.nodes[1].cut = false, false
						if r.RunFor(29 * time.Second); !exists() {
							r.Fatal("the outage has counted towards the expiry")
						}
						if r.RunFor(20 * time.Second); exists() {
							r.Error("the queue has not expired")
						}
					})
				})
			}
		}
	}
}

func TestASlowNetworkAloneKeepsNoQueueFromExpiring(t *testing.T) {
	for _, delay := range []time.Duration{0, 250 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				exists := r.expiringQueue(30*time.Second, delay)
				if r.RunFor(27*time.Second + 30*delay); exists() {
					r.Error("the queue has not expired")
				}
			})
		})
	}
}

// A queue's own majority is on one side, and the metadata's is on the other. Or the node of the queue's only user is alone.
func TestAPartitionThatKeepsItsUsersOutDoesNotExpireAQueue(t *testing.T) {
	const expires = 20 * time.Second
	sides := map[string]func(copies, others []*machine) []*machine{
		"two copies":      func(copies, _ []*machine) []*machine { return copies[:2] },
		"all copies":      func(copies, _ []*machine) []*machine { return copies },
		"its user's node": func(_, others []*machine) []*machine { return others[:1] },
	}
	for name, side := range sides {
		for _, outage := range []time.Duration{30 * time.Second, 41 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", outage), func(t *testing.T) {
				eachSeed(t, 5, func(r *rig) {
					q := r.do(r.nodes[0], meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-expires": expires.Milliseconds()}}).Queue
					r.RunFor(time.Second)
					copies, others := r.holders(q.Group)
					r.client(others[0], q).publish("m")
					exists := func() bool {
						with, _ := r.holders(q.Group)
						return len(with) > 0
					}
					r.island = map[string]bool{}
					for _, n := range side(copies, others) {
						r.island[n.name] = true
					}
					r.RunFor(outage)
					r.island = nil
					if r.RunFor(expires - 2*time.Second); !exists() {
						r.Fatal("the partition has counted towards the expiry")
					}
					if r.RunFor(2 * expires); exists() {
						r.Error("the queue has not expired")
					}
				})
			})
		}
	}
}

func TestAQueueExpiresInTimeAlthoughItMoves(t *testing.T) {
	eachSeed(t, 6, func(r *rig) {
		const expires = time.Minute
		q := r.do(r.nodes[0], meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-expires": expires.Milliseconds()}}).Queue
		due := r.Now() + expires
		r.RunFor(20 * time.Second)
		copies, others := r.holders(q.Group)
		r.drain(others[0], copies...)
		r.RunFor(due + 5*time.Second - r.Now())
		if with, _ := r.holders(q.Group); len(with) > 0 {
			r.Error("the queue has not expired")
		}
	})
}

// No device can connect without the metadata, although the session's own queue has its majority throughout.
func TestASessionOutlastsAnOutageOfTheMetadata(t *testing.T) {
	for seed := range uint64(3) {
		f := fleet{newRig(t, seed, 8, func(c *Config) { c.AbsentAfter = time.Hour })}
		voters, others := f.keepQueuesOff()
		f.takeClients(others...)
		via := slices.Index(f.nodes, others[0])
		f.connect(via, "truck").subscribe("t", 1).leave()
		f.connect(via, "depot", clean).publish("t", "a")
		f.RunFor(testSessionExpiry - time.Minute)
		f.crash(voters...)
		f.RunFor(2 * time.Minute)
		f.start(voters...)
		f.RunFor(testSessionExpiry - time.Minute)
		f.resume(via, "truck").expect("a")
	}
}

func TestADeadNodeThatIsDrainedHoldsUpNoExpiry(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		const expires = 20 * time.Second
		q := r.do(r.nodes[0], meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-expires": expires.Milliseconds()}}).Queue
		r.RunFor(time.Second)
		copies, others := r.holders(q.Group)
		r.client(others[0], q).publish("m")
		others[0].cut = true
		r.RunFor(5 * time.Second)
		r.drain(copies[0], others[0])
		r.RunFor(2 * expires)
		if with, _ := r.holders(q.Group); len(with) > 0 {
			r.Error("the queue has not expired")
		}
	})
}
