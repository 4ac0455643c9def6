package session

import (
	"errors"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// These are outcomes of Commit.
var (
	ErrStale      = errors.New("the queue has taken a delivery back")
	ErrUnfinished = errors.New("the queue ended, or lost entries or messages, before it had passed on the results")
)

var errUndecided = errors.New("the commit may still apply")

// commitPauses follow attempts that found no room. Each attempt leaves a few bytes in the log of a full disk.
var commitPauses = backoff.Policy{First: 20 * time.Millisecond, Most: 4 * time.Second}

// Vet sends a command with that verb. It answers as Publish would, and stores nothing.
// If the queue takes the message, agreed is called first, and says whether it takes it for a repeat.
func (q *Queue) Vet(c queue.Command, to Confirmer, tag uint64, agreed func(isRepeat bool)) {
	q.session().submit(pending{Command: c, confirmer: to, tag: tag, done: func(r queue.Result, err error) {
		if err == nil {
			agreed(r.Code == queue.Repeat)
		}
		to.Confirm(tag, err)
	}})
}

// VetMove is a Vet for one message, which a full queue refuses whatever its overflow.
func (q *Queue) VetMove(id queue.CommitID, bodyBytes int, to Confirmer) {
	c := queue.VetAll(id, 1, bodyBytes)
	c.RefuseIfFull = true
	q.Vet(c, to, 0, func(bool) {})
}

func about(v queue.Verb, id queue.CommitID) queue.Command {
	return queue.Command{Verb: v, Stamp: &queue.Stamp{Commit: id}}
}

// Withdraw tells the queue that a commit will bring it nothing more. It may fail in silence, since the queue's leader would find that out.
func (q *Queue) Withdraw(id queue.CommitID, done func()) {
	q.session().ask(about(queue.Withdraw, id), func(queue.Result, error) { done() })
}

// Inquire asks the source about a commit that this queue expects, and withdraws it if that says that nothing more can come.
// It waits for results that are on their way, for as long as isWanted.
func (q *Queue) Inquire(id queue.CommitID, isWanted func() bool, done func()) {
	s := q.client.session(id.Source, nil, q.tenant)
	c := &commit{session: s, to: &inquiry{q, id, isWanted, done}, passage: protocol.Passage{Target: q.group}}
	s.submit(pending{Command: about(queue.Inquire, id), confirmer: c})
}

// An inquiry waits for a commit of another gateway.
type inquiry struct {
	target   *Queue
	id       queue.CommitID
	isWanted func() bool
	done     func()
}

// Confirm implements Waiter.
func (in *inquiry) Confirm(_ uint64, err error) {
	if err == nil || err == ErrGone {
		in.target.Withdraw(in.id, in.done)
	} else {
		in.done()
	}
}

// Held implements Waiter.
func (*inquiry) Held(string) {}

// Abandoned implements Waiter.
func (in *inquiry) Abandoned() bool { return !in.isWanted() }

// CommitID names a Commit whose first settlement is of d.
func (d Delivery) CommitID() queue.CommitID {
	s := d.consumer.session
	return queue.CommitID{Source: s.group, Gateway: s.client.mesh.Self(), Epoch: s.epoch, Delivery: d.number - s.voided}
}

// Settlement is a delivery, and either queue.Ack or queue.Reject.
type Settlement struct {
	Delivery
	Outcome queue.Outcome
}

// Lost is ErrStale if the delivery is settled, or its queue is known to have taken it back or to be erased. Otherwise it is nil.
func (d Delivery) Lost() error {
	// A session that holds a delivery is never closed for being idle.
	if _, isUnsettled := d.consumer.unsettled[d.number]; !isUnsettled || d.Void() || d.consumer.session.closed {
		return ErrStale
	}
	return nil
}

// Check says whether the delivery's queue has answered, or is gone. Lost then knows all that had happened before the call.
func (d Delivery) Check(done func(isAnswered bool)) {
	s := d.consumer.session
	if s.closed {
		done(true)
		return
	}
	s.ask(queue.Command{Verb: queue.Skip}, func(_ queue.Result, err error) {
		s.client.loop.Defer(func() { done(err != ErrUnavailable) }) // after any fence that came with the answer
	})
}

// A commit is a transaction on its way. It is the Confirmer of its own command.
type commit struct {
	session *session
	epoch   queue.Epoch // in which it applied
	settled []Settlement
	results []byte
	book    []byte
	to      Waiter

	refusals int // for want of room
	began    time.Duration
	isHeld   bool

	passage protocol.Passage
	// askedTerm is that of the leader that was last asked about the passage, and isAnswered says that it has spoken since.
	askedTerm  uint64
	isAnswered bool
	timer      *loop.Timer
}

// Commit settles some deliveries of one queue and gives it results to pass on, in one command. Those and book are as in a queue.Transaction.
// The answer is nil once their queues have saved them all. After ErrStale, ErrNoRoom or ErrGone nothing has happened. After
// ErrUnavailable either nothing has or everything will. After ErrUnfinished some results may be lost, and so may the queue.
func Commit(settled []Settlement, results, book []byte, to Waiter) {
	s := settled[0].consumer.session
	c := &commit{session: s, settled: settled, results: results, book: book, to: to, began: s.client.loop.Now()}
	c.submit()
}

func (c *commit) submit() {
	s := c.session
	var lists [queue.Reject + 1][]byte
	var last [queue.Reject + 1]uint64
	p := pending{confirmer: c}
	for _, d := range c.settled {
		if err := d.Lost(); err != nil {
			c.end(err)
			return
		}
		if d.Outcome != queue.Ack {
			d.consumer.noteReturned(d.number)
		}
		number := d.number - s.voided
		lists[d.Outcome], last[d.Outcome] = queue.AppendDelivery(lists[d.Outcome], last[d.Outcome], number), number
		p.parting = p.parting || d.consumer.stopped
	}
	p.Command = queue.Transaction{Acks: lists[queue.Ack], Rejects: lists[queue.Reject], Results: c.results, Book: c.book}.Command()
	s.submit(p)
}

// Confirm implements Confirmer.
func (c *commit) Confirm(_ uint64, err error) {
	switch s := c.session; err {
	case nil:
		for _, d := range c.settled {
			if d.forget() && d.Void() {
				d.consumer.settledVoid()
			}
		}
		if c.passage.From == c.passage.To {
			c.end(nil)
			return
		}
		c.settled, c.results, c.book, s.errands().passing = nil, nil, nil, append(s.errands().passing, c)
		c.ask()
	case ErrNoRoom:
		c.awaitRoom()
	case ErrGone:
		if c.settled != nil { // It had taken them back, or was erased.
			err = ErrStale
		}
		c.end(err)
	default:
		c.end(err)
	}
}

func (c *commit) awaitRoom() {
	l := c.session.client.loop
	if !c.isHeld && l.Now()-c.began >= tellAfter {
		c.isHeld = true
		c.to.Held("the queue of a transaction's deliveries is low on disk space, or is being purged or deleted")
	}
	l.After(commitPauses.Pause(c.refusals), func() {
		if c.to.Abandoned() {
			c.end(ErrNoRoom)
		} else {
			c.submit()
		}
	})
	c.refusals++
}

func (c *commit) ask() {
	s := c.session
	c.askedTerm, c.isAnswered = s.term, false
	if s.found {
		head := protocol.Header{Kind: protocol.KindPassage, Group: s.group, Epoch: c.epoch}
		s.client.mesh.Send(s.leader, peer.ToQueue, c.passage.Append(head.Append(nil)))
	}
	c.timer.Stop()
	c.timer = s.client.loop.After(retryAfter, c.askAgain)
}

// askAgain has no time limit, since the transaction has taken effect. If the leader was silent, a Skip finds the next one.
func (c *commit) askAgain() {
	s := c.session
	switch {
	case s.closed || s.epoch != c.epoch:
		c.end(ErrUnfinished)
	case c.to.Abandoned():
		c.end(ErrUnavailable)
	default:
		if !c.isAnswered && s.pending.len == 0 {
			s.submit(pending{Command: queue.Command{Verb: queue.Skip}, lasting: true})
		}
		s.usedAt, c.passage.IsRepeated = s.client.loop.Now(), true
		c.ask()
	}
}

func (c *commit) end(err error) {
	c.timer.Stop()
	c.session.errands().passing = slices.DeleteFunc(c.session.errands().passing, func(o *commit) bool { return o == c })
	if c.isHeld {
		c.to.Held("")
	}
	c.to.Confirm(0, err)
}

// noteResult keeps what a Confirmer is not given of the result of a Commit or an Inquire.
func (s *session) noteResult(p *pending, r queue.Result) {
	if c, ok := p.confirmer.(*commit); ok {
		c.epoch, c.passage.Number, c.passage.From, c.passage.To = s.epoch, r.Number, r.Buried, r.Buried+r.Messages
		c.passage.LossRevision = r.Consumers
	}
}

// askNewLeader follows an update from the leader.
func (s *session) askNewLeader() {
	if s.rare == nil {
		return
	}
	for _, c := range s.rare.passing {
		if c.askedTerm != s.term {
			c.ask()
		}
	}
}

func (s *session) passed(p protocol.Passage) {
	switch i := slices.IndexFunc(s.errands().passing, func(c *commit) bool { return c.passage.Number == p.Number && c.epoch == s.epoch }); {
	case i < 0:
	case p.IsOver && p.Target == 0 && p.LossRevision != s.errands().passing[i].passage.LossRevision: // An inquiry asks only whether more can come.
		s.errands().passing[i].end(ErrUnfinished)
	case p.IsOver:
		s.errands().passing[i].end(nil)
	default:
		s.errands().passing[i].isAnswered = true
	}
}
