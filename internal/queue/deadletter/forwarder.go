// Package deadletter passes a queue's dead messages to their targets, once and in
// order, whichever copy leads. It has no clock, socket or disk of its own.
//
// Letters go in rounds, one round at a time:
//
//  1. The leader routes the oldest unfinished letters, all at one instant.
//  2. It commits that plan in its own queue's log, before it sends anything.
//  3. It sends each target its letters, numbered, until that target has given a
//     final verdict. A target takes only the next number, so it takes the first
//     few letters, and it gives the same verdict to whoever asks again.
//  4. The verdicts are committed with the next round's plan. A letter that some
//     target did not take is routed again, to all but the queues that have it.
//
// A new leader finds the plan in the state, and repeats step 3. So does a deposed
// one that has not heard. Neither routes again, so a change of bindings cannot
// send a letter two ways, and the targets drop the repeats.
//
// One case has no exact answer: the verdict was lost, and the target has since been
// deleted, or has forgotten the round. The letters are then routed again and
// flagged as redelivered, since to drop them could lose them.
package deadletter

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

const (
	// A round takes no more letters once it has reached one of these. A letter's
	// bytes count once for each of its targets.
	roundBytes  = 4 << 20
	roundCopies = 16 << 10

	// The pause after a round that achieved nothing doubles between these. A dead
	// letter may wait for days for somebody to make its exchange.
	pauseMin = 20 * time.Millisecond
	pauseMax = 4 * time.Second
	// keepPauseMax is the longest pause for which letters stay in memory.
	keepPauseMax = time.Second
	// refusalLasts spans the pause between two rounds. It is less than a delete waits, so that no older refusal counts for that.
	refusalLasts = 2 * pauseMax
)

// Source is the leader of the queue whose letters are passed on.
type Source interface {
	State() *queue.Queue
	Propose(queue.Op)
	// Payload returns a message's bytes if they are in memory. Fetch reads those
	// of the first few messages, and is followed by a step.
	Payload(*queue.Message) ([]byte, bool)
	Fetch(iter.Seq[*queue.Message])
	// Reserve asks for memory to hold so many bytes of letters, until Release. It returns
	// how many it has, which may be fewer. If none, a step follows when it has some.
	Reserve(bytes int) int
	Release()
	// Borrow asks for memory to keep outlines in, and does not wait. GiveBack returns some.
	Borrow(bytes int) bool
	GiveBack(bytes int)
	// StepSoon and StepBy ask for a call of Forwarder.Step, and do not make it.
	StepSoon()
	StepBy(at time.Duration)
}

// Target is a queue that a letter is routed to.
type Target struct {
	Name  string
	Group ident.Group
}

// Message is a dead message, readdressed for its dead-letter exchange.
type Message struct {
	Payload   []byte
	BodyBytes int // the end of Payload
	// omittedBytes are missing from the Payload of an outline, which only Route is given.
	omittedBytes int
	// FreedBytes is what its own queue frees once it has left. Multiply shares that among the targets.
	FreedBytes int
	Terms      queue.Terms // what Payload asks of its targets
	// MoreKeys are further routing keys. Avoid names queues that it must not reach.
	MoreKeys, Avoid []string
	// Copies is how many messages its earlier deaths have made of one, and Deaths how many records of deaths
	// it now has. Quarantine, if set, says why it cannot be passed on. All three are for the Courier.
	Copies, Deaths int
	Quarantine     string
}

// Courier knows AMQP, and reaches other queues. It calls each done once, perhaps at once.
type Courier interface {
	// Readdress may have to wait for its turn, since a letter's headers can be costly to decode.
	Readdress(s queue.Settings, why queue.Reason, payload []byte, done func(Message))
	// Route gives the targets of the first few messages, all by the bindings of one
	// instant. It gives nil only if the metadata does not answer. It may stop once it has
	// found copiesMax targets, or at a message that must wait, even if that is the first.
	Route(messages []Message, copiesMax int, done func(routes [][]Target))
	// Keeps says which letters of the last Route must stay for bindings that may yet come, whatever their queue's
	// settings: those without a target, and those with one too.
	Keeps() (unroutable, all bool)
	// Multiply records in a message that it goes to several targets.
	Multiply(m Message, targets int) Message
	// Tenant says whose share of the node's memory the letters use.
	Tenant() string
	Send(to Target, m Message, stamp queue.Stamp, done func(Answer))
	// Stalled reports whether letters that this node has for a target are not getting in.
	Stalled(Target) bool
	// Knock is Send for the number zero, which is no letter. A verdict shows that the target takes letters again.
	Knock(to Target, stamp queue.Stamp, done func(Answer))
	// Forget says that a target has been deleted, so Route should look again.
	Forget(Target)
}

// Forwarder passes on one queue's letters, for one spell of leading it. Callbacks
// only take notes, and Step acts on them. So a forwarder that is no longer stepped
// starts nothing, and needs no closing.
type Forwarder struct {
	group   ident.Group
	term    uint64
	source  Source
	courier Courier

	// version is that of the outbox from which plan derives.
	version uint64
	plan    plan
	// Of these phases at most one is under way. They follow in this order.
	draft     *draft
	proposal  *proposal
	shipments []*shipment
	// targets counts, for each of the plan's letters, the parcels that have it.
	targets []int

	// messages are the letters in memory, by position, as readdressed under settings.
	// multiplied holds those that this round sends to several targets, as they are sent.
	messages, multiplied map[uint64]Message
	// outlines stand in for letters that wait: see outline.go. leftSomeOut says that the last draft had no memory for all letters.
	outlines     map[uint64]Message
	leftSomeOut  bool
	rereads      rereads
	settings     queue.Settings
	readdressing bool // the Courier has a letter that it has yet to give back
	// tickets and quotas hold what the last round's targets asked of the next.
	tickets map[ident.Group]uint64
	quotas  map[ident.Group]int

	pause, resumeAt time.Duration
	idleRounds      int // in a row, that achieved nothing
	// triedThrough is the last letter that had died when the last draft began.
	triedThrough uint64
	// draftedAt is when that was. refusedAt, unless it is zero, is the start of the last attempt that was turned away.
	draftedAt, refusedAt time.Duration
}

// draft is a round that is being routed.
type draft struct {
	letters  []letter
	messages []Message
	routes   [][]Target
	answered bool
}

// proposal is a plan on its way through the log.
type proposal struct{ encoded []byte }

// NewForwarder returns a forwarder for a leader of the given term.
func NewForwarder(g ident.Group, term uint64, s Source, c Courier) *Forwarder {
	f := &Forwarder{group: g, term: term, source: s, courier: c}
	f.adopt(s.State().Outbox())
	return f
}

// Step does whatever can be done now. It must follow each change of the state.
func (f *Forwarder) Step(now time.Duration) {
	if outbox := f.source.State().Outbox(); outbox.Version != f.version {
		f.adopt(outbox)
	}
	if len(f.shipments) > 0 {
		f.ship(now)
	}
	if len(f.shipments) == 0 && f.draft == nil && f.proposal == nil {
		f.beginDraft(now)
	}
	if f.draft != nil && f.draft.answered {
		f.finishDraft(now)
	}
}

// Refused reports whether an attempt that began lately found no route, a full target or no room, and no letter
// has left since. It is false for letters that wait for a disk, or for a node that does not answer.
func (f *Forwarder) Refused(now time.Duration) bool {
	return f.refusedAt != 0 && now-f.refusedAt < refusalLasts
}

// adopt carries on from a plan that has been committed, by this spell or another.
func (f *Forwarder) adopt(outbox queue.Outbox) {
	ours := f.proposal != nil && bytes.Equal(f.proposal.encoded, outbox.Plan)
	// An unreadable plan is like none: every dead message is routed afresh.
	f.plan, _ = decodePlan(outbox.Plan)
	f.version, f.draft, f.proposal, f.shipments = outbox.Version, nil, nil, nil
	if !ours {
		f.unload()
		f.dropOutlines()
	}
	f.targets = make([]int, len(f.plan.letters))
	for _, p := range f.plan.parcels {
		f.shipments = append(f.shipments, &shipment{parcel: p, sentBefore: !ours})
		for _, index := range p.letters {
			f.targets[index]++
		}
	}
}

// unfinished yields the letters that a round may take. It goes no further past the oldest
// than the queue keeps at hand, so every letter of a plan can be found.
func (f *Forwarder) unfinished(yield func(letter, *queue.Message) bool) {
	state := f.source.State()
	left := state.DeadAtHand()
	for position, m := range state.Dead(0) {
		l, ok := f.plan.unfinished(position)
		// A crash may have taken the plan in which it was sent. All that was there then is flagged.
		l.inDoubt = l.inDoubt || m.Redelivered && state.RewoundTerm() != 0
		if left--; ok && !yield(l, m) || left == 0 {
			return
		}
	}
}

// load brings the first few of the wanted letters into memory: until they take bytesMax. It returns the unfinished
// letters up to there, wanted or not. It reports false if it must be called again in a later step.
func (f *Forwarder) load(isWanted func(position uint64) bool, bytesMax int) (letters []letter, ok bool) {
	if settings := f.source.State().LetterSettings(); settings != f.settings {
		f.settings = settings
		clear(f.messages)
		f.dropOutlines()
	}
	loadedBytes := 0
	for l, m := range f.unfinished {
		if loadedBytes >= bytesMax {
			break
		}
		if letters = append(letters, l); !isWanted(l.position) {
			continue
		}
		if _, loaded := f.messages[l.position]; !loaded {
			payload, ok := f.source.Payload(m)
			if !ok {
				f.source.Fetch(f.unloaded(isWanted))
				return nil, false
			}
			if !f.readdress(l.position, m.Reason, payload) {
				return nil, false
			}
		}
		loadedBytes += memoryBytes(m)
	}
	return letters, true
}

// readdress puts a letter in f.messages. If it reports false, a step follows when the Courier is ready.
func (f *Forwarder) readdress(position uint64, why queue.Reason, payload []byte) bool {
	if f.readdressing {
		return false
	}
	settings, version, waited := f.settings, f.version, false
	f.readdressing = true
	f.courier.Readdress(settings, why, payload, func(m Message) {
		f.readdressing = false
		if settings == f.settings && version == f.version { // A salvage changes the version, and the positions.
			f.messages[position] = m
		}
		if waited {
			f.source.StepSoon()
		}
	})
	waited = f.readdressing
	return !waited
}

// memoryBytes is roughly what a letter takes while it is passed on: it is read, readdressed
// with the record of its death, and listed in the plan.
func memoryBytes(m *queue.Message) int {
	if m.Reason == queue.Due { // It gets no such record.
		return 2*int(m.Length) + 256
	}
	return 2*int(m.Length) + 1024
}

// reserve returns how many bytes of letters a round may load, or zero if it must wait.
func (f *Forwarder) reserve() int {
	wanted := 0
	for _, m := range f.unfinished {
		if wanted += memoryBytes(m); wanted >= roundBytes {
			break
		}
	}
	return f.source.Reserve(wanted)
}

func (f *Forwarder) unload() {
	f.messages = make(map[uint64]Message)
	f.unloadFinished()
}

// unloadFinished keeps the other letters for a round that begins at once. A full target
// takes a few in each round, and the rest would be read from disk every time. The memory
// is given back all the same, so that other queues get their turns.
func (f *Forwarder) unloadFinished() {
	maps.DeleteFunc(f.messages, func(position uint64, _ Message) bool {
		_, ok := f.plan.unfinished(position)
		return !ok
	})
	f.multiplied = make(map[uint64]Message)
	f.source.Release()
}

// keepIfSoon keeps the letters in memory through a short pause, if there is memory to spare.
func (f *Forwarder) keepIfSoon(unfinished int) {
	isSoon := unfinished > 0 && f.pause <= keepPauseMax
	if !isSoon || len(f.messages) == 0 || f.reserve() == 0 {
		f.unload()
	}
}

func (f *Forwarder) unloaded(isWanted func(position uint64) bool) iter.Seq[*queue.Message] {
	return func(yield func(*queue.Message) bool) {
		for l, m := range f.unfinished {
			if _, loaded := f.messages[l.position]; !loaded && isWanted(l.position) && !yield(m) {
				return
			}
		}
	}
}

// beginDraft starts to route the next round. A pause ends early for a new letter,
// which may have another target.
func (f *Forwarder) beginDraft(now time.Duration) {
	var last uint64
	count := 0
	for l := range f.unfinished {
		last, count = l.position, count+1
	}
	paused := now < f.resumeAt && last <= f.triedThrough
	if paused {
		f.source.StepBy(f.resumeAt)
	}
	if paused || count == 0 {
		f.keepIfSoon(count)
		f.propose(f.plan)
		return
	}
	reserved := f.reserve()
	if reserved == 0 {
		clear(f.messages)
		return
	}
	hasNoOutline := func(position uint64) bool {
		_, outlined := f.outlines[position]
		return !outlined
	}
	letters, ok := f.load(hasNoOutline, min(reserved, roundBytes))
	if !ok {
		return
	}
	d := &draft{letters: letters, messages: make([]Message, len(letters))}
	f.draft, f.draftedAt, f.triedThrough, f.leftSomeOut = d, now, last, len(letters) < count
	for i, l := range letters {
		if d.messages[i], ok = f.outlines[l.position]; !ok {
			d.messages[i] = f.messages[l.position]
		}
	}
	f.courier.Route(d.messages, roundCopies, func(routes [][]Target) {
		d.routes, d.answered = routes, true
		f.source.StepSoon()
	})
}

func (f *Forwarder) finishDraft(now time.Duration) {
	next, wasAnswered := f.planRound(f.draft), f.draft.routes != nil
	f.draft = nil
	if len(next.parcels) == 0 {
		routed := next.next > f.plan.next || len(next.letters) < len(f.plan.letters)
		f.pace(now, routed, wasAnswered)
		f.reviewOutlines(&next)
		f.unload()
		f.source.StepBy(f.resumeAt)
	}
	f.propose(next)
}

// planRound makes parcels of a draft's letters.
func (f *Forwarder) planRound(d *draft) plan {
	keepsUnroutable, keepsAll := f.courier.Keeps()
	keepsUnroutable = keepsUnroutable || f.source.State().LetterSettings().KeepUnroutable
	next := plan{next: f.plan.next}
	parcels := make(map[ident.Group]int) // indexes into next.parcels
	sentBytes := 0
	var through uint64
	f.rereads = rereads{from: f.rereads.next, barred: make(map[ident.Group]bool)}
	for i, targets := range d.routes {
		if sentBytes >= roundBytes {
			break
		}
		l, m := d.letters[i], &d.messages[i]
		l.stays = keepsAll || len(targets)+len(l.takenBy) == 0 && keepsUnroutable
		_, outlined := f.outlines[l.position]
		sent := false
		for _, t := range targets {
			if slices.Contains(l.takenBy, t.Name) {
				continue
			}
			at, hasParcel := parcels[t.Group]
			if quota, limited := f.quotas[t.Group]; limited && hasParcel && len(next.parcels[at].letters) >= quota {
				l.stays = true
				continue
			}
			if f.rereads.barred[t.Group] || outlined && !f.rereads.admit(l.position, m, sent) {
				l.stays, f.rereads.barred[t.Group] = true, true
				continue
			}
			if !hasParcel {
				at, parcels[t.Group] = len(next.parcels), len(next.parcels)
				next.parcels = append(next.parcels, parcel{Target: t, ticket: f.tickets[t.Group]})
			}
			next.parcels[at].letters, sent = append(next.parcels[at].letters, uint64(len(next.letters))), true
			if !outlined {
				sentBytes += m.Bytes()
			}
		}
		if sent || l.stays {
			next.letters = append(next.letters, l)
		}
		through = l.position + 1
	}
	for _, l := range f.plan.letters {
		if l.position >= through {
			next.letters = append(next.letters, l)
		}
	}
	next.next = max(next.next, through)
	if len(next.parcels) > 0 {
		next.round = queue.Round{Term: f.term, Count: f.version + 1}
	}
	return next
}

// propose commits a plan, unless that would change nothing.
func (f *Forwarder) propose(p plan) {
	state, encoded := f.source.State(), p.encode()
	buries := false
	for position := range state.Dead(0) {
		buries = position < p.finishedBelow()
		break
	}
	if buries || !bytes.Equal(encoded, state.Outbox().Plan) {
		f.proposal = &proposal{encoded}
		f.source.Propose(queue.Op{Kind: queue.Bury, Revision: f.version, First: p.finishedBelow(), Commands: encoded})
	}
}

// pace sets the pause before the next round.
func (f *Forwarder) pace(now time.Duration, progressed, refused bool) {
	if refused {
		f.refusedAt = f.draftedAt
	}
	f.pause = backoff.Policy{First: pauseMin, Most: pauseMax}.Pause(f.idleRounds)
	if f.idleRounds++; progressed {
		f.pause, f.idleRounds, f.refusedAt = 0, 0, 0
	}
	f.resumeAt = now + f.pause
}
