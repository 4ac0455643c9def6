package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// releaseScenes begin on the previous release, which release/previous.sh builds.
var releaseScenes = []scene{
	{"mixed-storm", mixed(storm), setting{previousPercent: 100}},
	{"mixed-drain", mixed(drainAmidTheDead), setting{previousPercent: 100}},
	{"mixed-roulette", mixed(roulette), setting{founders: 4, previousPercent: 100}},
	{"mixed-stutter", mixed(stutter), setting{founders: 5, previousPercent: 100}},
	{"finalize-drain", finalize(drainAmidTheDead), setting{previousPercent: 100}},
	{"finalize-aimed", finalize(strikeFeatures), setting{founders: 5, previousPercent: 100}},
}

// rollTo restarts the nodes one by one, with that chance in a hundred of the previous release.
func (r *run) rollTo(previousPercent int, nodes ...*node) {
	r.previousPercent = previousPercent
	for _, n := range nodes {
		r.stop(n)
		r.launch(n)
		r.awaitAnswer([]*node{n})
	}
	r.settle()
}

// sendIgnoredTerms sends priorities and delays to a queue that was declared without them. It must ignore both, under any release.
func (r *run) sendIgnoredTerms() {
	const queue = "old-quorum"
	c, err := r.dial(r.working()[0])
	must(err)
	r.declareWith(c, queue, amqp.Table{"x-queue-type": "quorum"})
	c.close()
	r.publishUntil(new(atomic.Bool), "ignored terms", func(c *client, rng *rand.Rand) {
		c.sendAs("", queue, amqp.Publishing{Priority: uint8(rng.IntN(10)), Headers: amqp.Table{"x-delay": int32(rng.IntN(3000))}}, Publish{Queue: queue})
	})
	r.readAs(style{queue: queue, prefetch: 20, hold: 5})
}

// expectRefusals requires every working node to refuse the new features.
func (r *run) expectRefusals() {
	for _, n := range r.working() {
		for what, declare := range map[string]func(*amqp.Channel) error{
			"priorities": func(ch *amqp.Channel) error {
				_, err := ch.QueueDeclare("too-soon", true, false, false, false, amqp.Table{"x-max-priority": int32(5)})
				return err
			},
			"delays": func(ch *amqp.Channel) error {
				return ch.ExchangeDeclare("too-soon", "x-delayed-message", true, false, false, false, amqp.Table{"x-delayed-type": "direct"})
			},
			"hashing": func(ch *amqp.Channel) error {
				return ch.ExchangeDeclare("too-soon", "x-consistent-hash", true, false, false, false, nil)
			},
		} {
			c, err := r.dial(n)
			must(err)
			var refusal *amqp.Error
			err = declare(c.ch)
			refused := errors.As(err, &refusal) && refusal.Code == amqp.PreconditionFailed
			r.expect(ruleInterface, fmt.Sprintf("%s refuses %s before the upgrade is finalized", n, what), true, refused, fmt.Sprint(err))
			c.close()
		}
	}
}

// mixed upgrades half of the nodes, and plays a scene in which each start is of either release. Then all nodes go back.
func mixed(play func(*run)) func(*run) {
	return func(r *run) {
		r.sendIgnoredTerms()
		r.rollTo(0, r.working()[:len(r.nodes)/2+r.rng.IntN(2)]...)
		r.expectRefusals()
		upgraded := slices.IndexFunc(r.nodes, func(n *node) bool { return !n.previous })
		code, out := r.cli(time.Minute, "upgrade", "finalize", "--url", r.nodes[upgraded].url())
		r.expect(ruleInterface, "finalize succeeds beside the previous release", false, code == 0, out)
		r.previousPercent = 50
		play(r)
		r.heal()
		r.settle()
		r.undrainAll()
		r.rollTo(100, r.nodes...)
	}
}

// finalize upgrades all nodes, and raises the version in mid-drain, while one node tries to go back. A disk from
// before the upgrade is put back afterwards. Then the new features go through a scene.
func finalize(play func(*run)) func(*run) {
	return func(r *run) {
		r.sendIgnoredTerms()
		nodes := r.working()
		restore := stoppedCopy(r, nodes[0])
		r.rollTo(0, nodes...)
		r.expectRefusals()
		r.drain(nodes[1])
		racer, url := nodes[2], nodes[3].url()
		r.clients.Go(func() { r.cli(20*time.Second, "upgrade", "finalize", "--url", url) })
		r.dawdle(120 * time.Millisecond)
		r.crash(racer)
		r.tryPrevious(racer)
		r.insist("upgrade", "finalize")
		r.settle()
		r.undrainAll()
		withFeatures(0, func(r *run) {
			r.settle()
			restore()
			r.tryPrevious(nodes[0])
			r.settle()
			play(r)
		})(r)
	}
}

// tryPrevious runs the previous release on a stopped node for a while, which may refuse to start, and then the present one.
func (r *run) tryPrevious(n *node) {
	r.previousPercent = 100
	r.launch(n)
	r.eventually(5*time.Second, n.gone)
	reap(n)
	r.previousPercent = 0
	r.launch(n)
	r.awaitAnswer([]*node{n})
}
