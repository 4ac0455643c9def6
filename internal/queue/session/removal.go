package session

import (
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/queue"
)

// claimWaits is how long the leader may defer other gateways' messages for each further
// claim of a removal. The wait ends sooner unless this gateway fails or is very slow.
var claimWaits = backoff.Policy{First: time.Second, Most: 8 * time.Second}

// A removal is a Purge or a Seal, which drop messages that nobody has named. It must not drop
// any that were published after its client stopped waiting, so it takes two commands: see queue.Claim.
type removal struct {
	queue   *Queue
	command queue.Command
	wanted  func() bool
	done    func(dropped int, err error)

	overtaken int // how often its claim has ended too soon
	deadline  time.Duration
}

// Purge drops the ready messages. Once wanted has reported false, it drops none that
// are published later, and may end with ErrUnavailable.
func (q *Queue) Purge(wanted func() bool, done func(dropped int, err error)) {
	q.remove(&removal{command: queue.Command{Verb: queue.Purge}, wanted: wanted, done: done})
}

// SealOptions say when a queue may be sealed.
type SealOptions struct{ IfUnused, IfEmpty bool }

// Seal ends the queue for good. One that was sealed already gives ErrGone. wanted is as for Purge.
func (q *Queue) Seal(o SealOptions, wanted func() bool, done func(dropped int, err error)) {
	q.remove(&removal{command: queue.Command{Verb: queue.Seal, IfUnused: o.IfUnused, IfEmpty: o.IfEmpty}, wanted: wanted, done: done})
}

func (q *Queue) remove(r *removal) {
	r.queue, r.deadline = q, q.client.loop.Now()+patience
	r.claim()
}

func (r *removal) claim() {
	c := queue.Command{Verb: queue.Claim}
	if r.overtaken > 0 {
		c.N = uint64(claimWaits.Pause(r.overtaken - 1).Milliseconds())
	}
	r.submit(c, r.claimed)
}

func (r *removal) claimed(claim queue.Result) {
	r.command.N = claim.Number
	r.submit(r.command, func(result queue.Result) {
		switch {
		case result.Code != queue.Overtaken:
			r.done(int(result.Messages), nil)
		case r.queue.client.loop.Now() >= r.deadline:
			r.done(0, ErrUnavailable)
		default:
			r.overtaken++
			r.claim()
		}
	})
}

func (r *removal) submit(c queue.Command, then func(queue.Result)) {
	if !r.wanted() {
		r.queue.client.loop.Defer(func() { r.done(0, ErrUnavailable) })
		return
	}
	r.queue.session().submit(pending{Command: c, wanted: r.wanted, done: func(result queue.Result, err error) {
		if err != nil {
			r.done(0, err)
			return
		}
		then(result)
	}})
}

// withdrawIfUnwanted puts a Skip in place of a command that is about to be sent, if nobody
// wants it any more. An earlier sending may still apply, so its outcome is in doubt.
func (s *session) withdrawIfUnwanted(p *pending) {
	if p.wanted == nil || p.wanted() {
		return
	}
	if done := p.done; done != nil {
		s.client.loop.Defer(func() { done(queue.Result{}, ErrUnavailable) })
	}
	p.Command, p.wanted, p.done = queue.Command{Verb: queue.Skip}, nil, nil
}
