package queue

import (
	"math"

	"github.com/drover-mq/drover/internal/base/ident"
)

// open returns the session of a Batch, or nil if a later one has replaced it.
func (q *Queue) open(gateway ident.Node, epoch Epoch) *Session {
	s := q.sessions.open(gateway, epoch)
	switch epoch.Compare(s.Epoch) {
	case -1:
		return nil
	case +1:
		q.fence(s)
		if epoch.Boot != s.Epoch.Boot {
			q.dismiss(s)
		}
		q.sessions.replace(s, epoch)
		q.claims.drop(gateway)
		q.dispatch()
	}
	return s
}

func (q *Queue) applyBatch(op *Op, index uint64, end int) error {
	s := q.open(op.Gateway, op.Epoch)
	if s == nil {
		return nil
	}
	q.touch(s)
	s.hear(op.Heard)
	batch := readBatch(&q.env, op, index, end)
	r, at := &batch.commands, &batch.origin
	var c Command
	for number := op.First; r.Len() > 0 && !q.Sealed(); number++ {
		batch.read(&q.env, &c)
		if r.Err() != nil || number != s.Applied+1 {
			continue
		}
		s.Applied = number
		result := q.command(s, &c, at)
		if result != (Result{}) {
			result.Number = number
			s.Results = append(s.Results, result)
		}
		q.dispatch()
	}
	return r.Err()
}

// applyBatchInGap takes only the messages. It passes over numbers that are missing.
func (q *Queue) applyBatchInGap(op *Op, index uint64, end int) error {
	s := q.open(op.Gateway, op.Epoch)
	if s == nil {
		return nil
	}
	s.Fences++ // So a gateway that misses the Rewind still subscribes again.
	batch := readBatch(&q.env, op, index, end)
	r, at := &batch.commands, &batch.origin
	var c Command
	for number := op.First; r.Len() > 0; number++ {
		batch.read(&q.env, &c)
		if r.Err() != nil || number <= s.Applied {
			continue
		}
		mayHaveResumed := number > s.Applied+1 || c.Verb == Resume
		s.Applied, s.Deferring = number, s.Deferring && !mayHaveResumed || c.Verb == Defer
		switch {
		case c.Verb == Commit:
			q.store.addResults(readTransaction(&c), index, at.offset+len(c.Data))
		case s.Deferring || q.end.state == Closed:
		case c.Verb == Publish:
			q.publish(&c, at)
		case c.Verb == Forward:
			verdict := q.forward(&c, at)
			if verdict.Code != OK { // A letter seems early if those before it were in the gap.
				q.publish(&c, at)
			}
		}
	}
	return r.Err()
}

func (q *Queue) command(s *Session, c *Command, at *origin) Result {
	if s.Deferring && (c.Verb.AddsMessage() || c.Verb == Defer) {
		return Result{}
	}
	if q.end.isGoneFor(c) {
		return Result{Code: Gone}
	}
	mayApply := q.claims.check(s.Gateway, c, q.nowMillis)
	if !mayApply {
		return Result{Code: Overtaken}
	}
	switch c.Verb {
	case Publish:
		return Result{Code: q.publish(c, at)}
	case Forward:
		return q.forward(c, at)
	case EndRound:
		return q.inbox.endRound(c.Stamp)
	case Defer:
		s.Deferring = true
		return Result{Code: Deferred}
	case Resume:
		s.Deferring = false

	case Commit:
		return q.commit(s, c, at)
	case Vet:
		return Result{Code: q.vet(c)}
	case Withdraw:
		q.inbox.withdraw(&q.env, c.Stamp.Commit)
	case Inquire:
		if q.sessions.mayCommit(c.Stamp.Commit) {
			return Result{Code: Undecided}
		}
		return q.store.out.of(ResultLine).span(OK) // Any results that the commit has left are among these.

	case Consume:
		return Result{Code: q.subscribe(s, c)}
	case Get:
		return q.get(s, c.Consumer)
	case Settle:
		q.settleList(s, c.Data, c.Outcome)
	case KeepHeld:
		q.keepHeld(s, c)
	case Credit, Throttle:
		s.adjust(c)
	case Withhold:
		s.adjust(c)
		q.recall(s, c)
		return Result{Messages: s.lastDelivery}
	case Owed:
		return q.owed(s.consumer(c.Consumer))
	case Cancel, Release:
		return Result{Code: q.cancel(s, c)}
	case Stay:
		if con := s.consumer(c.Consumer); con != nil {
			q.store.upholdRequeues(con, math.MaxUint64)
		}
	case Keep:
		q.sessions.keep(s, c.Consumer)

	case Inspect:
		return q.inspect(s, c)
	case Claim:
		return q.claim(s, c)
	case Purge:
		if q.sessions.mustAwaitTransit(c) {
			return Result{Code: InTransit}
		}
		removed := q.removable()
		q.purge()
		return Result{Messages: uint64(removed)}
	case Seal:
		return q.endIf(c)
	}
	return Result{}
}

func (q *Queue) inspect(s *Session, c *Command) Result {
	q.end.noteUsed(&q.env)
	if c.Declares {
		if q.end.abandoned {
			q.purge() // Deliveries may have come back since the seal.
		}
		q.end.noteDeclared(&q.env, &q.sessions)
	}
	if q.ClaimedAgainst(s.Gateway) {
		return Result{Code: Contested}
	}
	r := Result{Messages: uint64(q.Length()), Consumers: uint64(q.sessions.consumers.count)}
	if q.isSeventh {
		r.Buried = uint64(q.Stats().Bytes)
	}
	if q.HasExcess() && q.settings.MaxBytes.Set {
		r.Code = Loading
	}
	return r
}

func (q *Queue) claim(s *Session, c *Command) Result {
	q.claims.add(claim{gateway: s.Gateway, from: s.Applied, firmUntilMillis: q.nowMillis + int64(min(c.N, millisMax))})
	if c.Options&SparesResults != 0 {
		return q.store.out.of(ResultLine).span(Claimed)
	}
	r := q.store.out.dead.span(Claimed)
	if q.end.state == Open && q.owesLetters() {
		r.Code, r.Consumers = Shedding, uint64(q.store.ready.len())
	}
	return r
}

func (q *Queue) purge() {
	q.notePurge()
	q.store.purge(&q.env, q.sessions.deliveries)
}

// removable counts what a purge or a seal would drop.
func (q *Queue) removable() int {
	if q.owesLetters() {
		return q.store.ready.len()
	}
	return q.Length()
}

// owesLetters reports whether some ready messages may be due to be dead-lettered, and only wait for their Load. Nothing may drop those.
func (q *Queue) owesLetters() bool {
	return (q.settings.DeadLetter || q.end.shedsAll()) && !q.settings.Order.Delays && (q.HasExcess() || q.store.ready.mayHideExpired())
}
