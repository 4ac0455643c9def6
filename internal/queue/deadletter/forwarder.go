// Package deadletter passes a queue's dead messages to their targets, once and in
// order, whichever copy leads. It has no clock, socket or disk of its own.
//
// The letters stay in one line, and each target has a cursor that goes through it at its own pace:
//
//  1. The leader reads a batch of letters (batch.go), routes it, and notes in the plan which
//     targets each letter is owed to (route.go).
//  2. A cursor puts its oldest letters in a parcel. The leader commits that in its own queue's log
//     before it sends anything (plan.go).
//  3. The cursor sends those letters, numbered, until the target has given a final verdict
//     (cursor.go). A target takes only the next number, so it takes the first few letters, and
//     it gives the same verdict to whoever asks again. The rest are owed again.
//     A target without room gives no verdict, so the cursor asks it to end the round.
//  4. The queue frees the letters below the lowest cursor.
//
// A new leader finds the parcels in the plan, and repeats step 3. So does a deposed one that has not
// heard. A letter in a parcel is not given to a queue that is bound in its target's place, so a change
// of bindings cannot send it two ways, and the targets drop the repeats.
//
// A letter is flagged as redelivered in two cases. One is that a verdict was lost, and the target has since
// been deleted or has forgotten the parcel. The other is that it was routed again, to a queue that has later letters.
package deadletter

import (
	"bytes"
	"fmt"
	"iter"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// pauses follow attempts that achieve nothing. A dead letter may wait for days for somebody to make its exchange.
var pauses = backoff.Policy{First: 20 * time.Millisecond, Most: 4 * time.Second}

// refusalLasts spans the longest of those pauses.
const refusalLasts = 8 * time.Second

// Source is the leader of the queue whose letters are passed on.
type Source interface {
	State() *queue.Queue
	// Outflow is the part of the state whose letters are passed on: dead messages, or the results of transactions.
	Outflow() queue.Outflow
	Propose(queue.Op)
	// Payload returns a message's bytes if they are in memory. Fetch reads those
	// of the first few messages, and is followed by a step.
	Payload(*queue.Message) ([]byte, bool)
	Fetch(messages iter.Seq[*queue.Message], areScattered bool)
	// ReadPage reads the head of a page of dead messages. It gives nil if that fails, and is followed by a step.
	ReadPage(address uint64, done func(head []byte))
	// Reserve asks for memory to hold letters in. It calls granted once it has that, perhaps at once.
	// GiveBack returns some. Release returns all, and withdraws a request that waits.
	Reserve(bytes int, granted func())
	GiveBack(bytes int)
	Release()
	// WithoutRoute says what becomes of a letter that has no route, and does not have NeedsTarget.
	WithoutRoute() Unroutable
	// StepSoon and StepBy ask for a call of Forwarder.Step, and do not make it.
	StepSoon()
	StepBy(at time.Duration)
	// Unrouted counts letters that were freed without a target. Unless isComplete, there may be more that nobody will count.
	Unrouted(count int, isComplete bool)
}

// Target is a queue that a letter is routed to.
type Target struct {
	Name  string
	Group ident.Group
}

// Message is a dead message, readdressed for its dead-letter exchange.
type Message struct {
	Payload   []byte
	BodyBytes int    // the end of Payload
	Position  uint64 // in its queue's line of dead messages
	// omittedBytes are those of a body that was not read, because the letter is only being routed.
	omittedBytes int
	// FreedBytes is what its own queue frees once it has left, which is nothing if it is far behind a letter that waits.
	// Multiply shares that among the targets.
	FreedBytes int
	Terms      queue.Terms // what Payload asks of its targets
	// Address is set for the result of a transaction, and tells the Courier its targets. No binding will ever give it others.
	Address []byte
	Book    *queue.AddressBook // if that is short
	// MoreKeys are further routing keys. Avoid names queues that it must not reach.
	MoreKeys, Avoid []string
	// Copies is how many messages its earlier deaths have made of one, and Deaths how many records of deaths
	// it now has. Quarantine, if set, says why it cannot be passed on. All three are for the Courier.
	Copies, Deaths int
	Quarantine     string
	// DiesAgain says that this death has only raised the count of a record, and WasGivenUp that some death came after a delivery.
	DiesAgain, WasGivenUp bool
	// DiedIn names the queues of those records, if it dies again.
	DiedIn []string
	// NeedsTarget has the Courier send it to the quarantine if it has no route. It ends once a queue has taken the letter.
	NeedsTarget bool
}

// Bytes is the size of the whole message, even if its body was not read.
func (m *Message) Bytes() int { return len(m.Payload) + m.omittedBytes }

// Routes are the targets of the first few of some messages, all by the bindings of one instant.
type Routes struct {
	// Targets is nil only if the metadata has not answered.
	Targets [][]Target
	// Changed says that an earlier answer rested on bindings or queues that are different now.
	Changed bool
	// KeepsUnroutable and KeepsAll say which letters must stay for bindings that may yet come, whatever
	// their queue's settings: those without a target, and those with one too.
	KeepsUnroutable, KeepsAll bool
}

// Courier knows AMQP, and reaches other queues. It calls each done once, perhaps at once.
type Courier interface {
	// Readdress may have to wait for its turn, since a letter's headers can be costly to decode.
	Readdress(s queue.Settings, why queue.Reason, payload []byte, done func(Message))
	// Route may stop once it has found copiesMax targets, or at a message that must wait, even if that is the first. It may change their Terms.
	Route(messages []Message, copiesMax int, done func(Routes))
	// Readmit says how many of the first letters their vhost has room for.
	Readmit(letters []Resend, done func(count int))
	// Multiply records in a message that it goes to several targets.
	Multiply(m Message, targets int) Message
	// Tenant says whose share of the node's memory the letters use.
	Tenant() string
	// Charge counts one copy of a message that is about to be sent, until Refund is given the result.
	Charge(*Message) int64
	Refund(charge int64)
	Send(to Target, m Message, stamp queue.Stamp, done func(Answer))
	// Stalled reports whether letters that this node has for a target are not getting in.
	Stalled(Target) bool
	// Knock is Send for the number zero, which is no letter. A verdict shows that the target takes letters again.
	Knock(to Target, stamp queue.Stamp, done func(Answer))
	// EndRound has a target refuse the rest of a round. If that works, the verdict is Refused, and taken counts the letters that it has.
	EndRound(to Target, stamp queue.Stamp, done func(a Answer, taken int))
	// Forget says that a target has been deleted, so Route should look again. It must not name that queue for any letter that the line has now.
	Forget(Target, queue.LineStats)
	// Inquire is for a queue that is itself a target. It withdraws a commit that the queue expects, if the source says that nothing more can come of it.
	Inquire(id queue.CommitID, isWanted func() bool, done func())
}

// Forwarder passes on one queue's letters, from one committed plan on. Callbacks only take notes,
// and Step acts on them. So a forwarder that is no longer stepped starts nothing.
type Forwarder struct {
	group   ident.Group
	term    uint64
	source  Source
	courier Courier
	now     time.Duration // of the last step

	// plan is ahead of the outbox, which it has followed up to basis. proposal is on its way through the log.
	plan     *plan
	basis    basis
	proposal *queue.Op
	// hasParcels says that some cursor has one.
	hasParcels bool

	window window
	pages  pages
	loader loader
	review review
	// targetless has the letters without a target that the queue has yet to free.
	targetless positions
}

// basis is what a forwarder depends on. A salvage changes the letters' positions, a rewind their flags, and settings their address.
type basis struct {
	outboxVersion, lossRevision, rewoundTerm uint64
	settings                                 queue.Settings
}

func basisOf(s Source) basis {
	q := s.State()
	return basis{s.Outflow().Outbox().Version, q.Store().LossRevision(), q.Store().RewoundTerm(), q.LetterSettings()}
}

// NewForwarder returns a forwarder for a leader of the given term.
func NewForwarder(g ident.Group, term uint64, s Source, c Courier) *Forwarder {
	state, flow := s.State(), s.Outflow()
	f := &Forwarder{group: g, term: term, source: s, courier: c, basis: basisOf(s), plan: readPlan(flow)}
	f.pages = pages{source: s, plan: f.plan}
	f.loader = loader{lettersMax: state.DeadAtHand(), lettersAtHand: state.DeadAtHand()}
	f.review.epoch, f.review.needed = 1, 1 // The bindings may have changed since the plan was made.
	for _, c := range f.plan.cursors {
		c.epoch, c.isCommitted, c.sentBefore, c.mayBeShared = 1, true, true, true
	}
	return f
}

// Step does whatever can be done now. It must follow each change of the state. It reports false
// if somebody else has changed the plan or its letters. The forwarder must then be closed and replaced.
func (f *Forwarder) Step(now time.Duration) bool {
	if !f.follow() {
		return false
	}
	f.now = now
	f.countUnrouted(false)
	f.pages.noteEnd()
	if now < f.window.restsUntil {
		f.source.StepBy(f.window.restsUntil)
		return true
	}
	f.shipAll()
	f.stepReview()
	for _, c := range f.plan.cursors {
		f.watchPace(c)
	}
	f.stepLoader()
	f.propose()
	return true
}

// follow reports whether the state is still the one that the plan derives from, with or without the proposal.
func (f *Forwarder) follow() bool {
	if basisOf(f.source) == f.basis {
		return true
	}
	op, stored := f.proposal, f.source.Outflow().Outbox().Plan
	f.proposal = nil
	f.basis.outboxVersion++
	if op == nil || basisOf(f.source) != f.basis || len(stored) != int(op.Heard)+len(op.Commands) || !bytes.HasSuffix(stored, op.Commands) {
		return false
	}
	for _, c := range f.plan.cursors {
		c.isCommitted = true
	}
	return true
}

// propose makes the parcels that can be made, and commits what has changed in the plan.
func (f *Forwarder) propose() {
	if f.proposal != nil {
		return
	}
	for _, c := range f.plan.cursors {
		f.pack(c, queue.Round{Term: f.term, Count: f.basis.outboxVersion + 1})
	}
	flow := f.source.Outflow()
	op := queue.Op{Kind: queue.Amend, Line: flow.ID, Revision: f.basis.outboxVersion, First: f.plan.finishedBelow()}
	oldest := flow.Line().HeadFrom
	if op.First < oldest {
		panic(fmt.Sprintf("group %d: letter %d is unfinished, but those below %d are freed", f.group, op.First, oldest))
	}
	buries := oldest < op.First && flow.At(oldest) != nil
	// Routes alone are rarely worth an entry, least of all on full disks. The next leader can find them again.
	if !buries && !f.plan.isChanged && f.plan.routed < f.loader.lettersAtHand {
		return
	}
	op.Heard, op.Commands = f.plan.amend(len(flow.Outbox().Plan))
	f.proposal, f.plan.isChanged, f.plan.routed = &op, false, 0
	f.source.Propose(op)
}

// Close gives back the memory and the charges of the letters that have been read.
func (f *Forwarder) Close() {
	f.countUnrouted(true)
	f.loader.batch = nil
	f.source.Release()
	for _, c := range f.plan.cursors {
		f.release(&c.loaded)
		f.release(&c.packed)
	}
}
