package transaction

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// targets are the queues that an atomic commit has asked to expect its messages.
type targets struct {
	all       []target
	nameBytes int64 // of those
	// byName has the indexes of those with each name. There can be several, if the name's queue is replaced.
	byName    map[string][]int32
	ofMessage [][]int32
	// hasPassed says of each message that it has been routed, and that no queue has failed it.
	hasPassed []bool
	// stakes has, for each message, the form.Stakes that it has in any of its queues.
	stakes []queue.Options
	// These say how other messages have failed.
	hasRefused, hasOutage bool
	// addressBytes is about what the messages' addresses take so far. Once that is too much, no further queue is asked.
	addressBytes int64
	isTooWide    bool
	// scout knows the queues that the messages had when they were published.
	scout *scout
	// agreed counts, for each name, those of the scout's messages for it that a queue of that name has agreed to.
	agreed map[string]coverage
	// A commit that stores its messages itself asks no queue. It counts those that it has sent, and notes whether a message had no queue.
	sent          map[string]coverage
	hasUnroutable bool
}

type target struct {
	queue.Addressee
	// unagreed counts the messages that it has been asked about, and has not agreed to.
	unagreed int
}

func newTargets(messages int, s *scout) targets {
	return targets{
		byName: map[string][]int32{}, ofMessage: make([][]int32, messages), hasPassed: make([]bool, messages),
		stakes: make([]queue.Options, messages), scout: s, agreed: map[string]coverage{}, sent: map[string]coverage{},
	}
}

// indexOf adds the target if it is new.
func (ts *targets) indexOf(to queue.Addressee) int32 {
	for _, i := range ts.byName[to.Name] {
		if ts.all[i].Addressee == to {
			return i
		}
	}
	i := int32(len(ts.all))
	ts.nameBytes += to.Bytes()
	ts.all, ts.byName[to.Name] = append(ts.all, target{Addressee: to}), append(ts.byName[to.Name], i)
	return i
}

// appendOf appends the queues of a message.
func (ts *targets) appendOf(to []queue.Addressee, message int) []queue.Addressee {
	for _, i := range ts.ofMessage[message] {
		to = append(to, ts.all[i].Addressee)
	}
	return to
}

// remove takes the queues with some name off a message.
func (ts *targets) remove(message uint64, name string) {
	ts.ofMessage[message] = slices.DeleteFunc(ts.ofMessage[message], func(i int32) bool { return ts.all[i].Name == name })
}

// noteAnswer follows the last answer to a message.
func (ts *targets) noteAnswer(message uint64, f publisher.Fate) {
	switch f {
	case publisher.Saved:
		ts.hasPassed[message] = true
	case publisher.Unroutable:
		ts.hasPassed[message], ts.ofMessage[message], ts.hasUnroutable = true, nil, true
	case publisher.Unsaved:
		ts.hasRefused = true
	case publisher.GivenUp:
		ts.hasOutage = true
	}
}

// Vet implements publisher.Commit.
func (a *atomicCommit) Vet(p *publisher.Message, q *session.Queue, to queue.Addressee, answer session.Confirmer, tag uint64) {
	ts, b, message := &a.targets, a.tx.b, p.Tag
	if a.storesItself { // It keeps one queue of each message, to know that there is any.
		ts.ofMessage[message] = ts.ofMessage[message][:0]
	} else if to.IsByName { // A lane tries again if its queue has been replaced.
		ts.remove(message, to.Name)
	} else {
		ts.addressBytes += to.Bytes()
		if a.wide == nil && ts.addressBytes > b.AtomicBytesMax { // Queues have been bound since the preflight.
			ts.isTooWide = true
			b.Loop.Defer(func() { answer.Confirm(tag, session.ErrRejected) })
			return
		}
	}
	i := ts.indexOf(to)
	ts.ofMessage[message] = append(ts.ofMessage[message], i)
	if all := ts.ofMessage[message]; p.Terms.Options&queue.KeepIfStranded != 0 { // The quarantine would name the first.
		all[0], all[len(all)-1] = i, all[0]
	}
	command := queue.VetOneMore(a.id, p.Payload)
	command.Options |= p.Terms.Options & (queue.IsBroadcast | queue.KeepIfStranded)
	ts.stakes[message] |= p.Terms.Options & form.Stakes
	command.RefuseIfFull = p.Terms.RefuseIfFull
	if p.Origin != nil {
		command.Data = nil // It is never dropped as a repeat.
	}
	ts.all[i].unagreed++
	q.Vet(command, answer, tag, func(isRepeat bool) {
		ts.all[i].unagreed--
		ts.agreed[to.Name] = ts.agreed[to.Name].with(int(message), ts.scout.senders[to.Name])
		if isRepeat && !a.storesItself {
			ts.remove(message, to.Name)
		}
	})
}

// isAccountedFor reports whether no message can have been lost with a queue that the scout has met. Either that queue
// has agreed to all that it was asked, and so is still there, or its name has had every message that was published to it.
func (ts *targets) isAccountedFor(name string, g ident.Group) bool {
	published := ts.scout.senders[name].count()
	if ts.agreed[name].count == published || ts.sent[name].count == published && !ts.hasUnroutable {
		return true
	}
	isAsked, hasFailed := false, false
	for _, i := range ts.byName[name] {
		isAsked, hasFailed = isAsked || ts.all[i].Group == g, hasFailed || ts.all[i].unagreed > 0
	}
	return isAsked && !hasFailed
}

// checkTargets ends the commit if a queue has been deleted that a message had when it was published, and no
// later queue of that name takes that message. Otherwise it calls goOn.
func (a *atomicCommit) checkTargets(goOn func()) {
	ts := &a.targets
	if ts.scout.wasOvertaken && ts.hasUnroutable {
		a.end(errNotCommitted)
		return
	}
	var missed []string
	for name, group := range ts.scout.queues {
		if group != 0 && !ts.isAccountedFor(name, group) {
			missed = append(missed, name)
		}
	}
	if slices.ContainsFunc(missed, ts.scout.isUnsure) {
		ts.scout.awaitAnswers(func() { a.checkTargets(goOn) })
		return
	}
	slices.Sort(missed)
	a.checkMissed(missed, goOn)
}

// checkMissed tells the queues that were deleted from those that the messages' routes no longer lead to.
func (a *atomicCommit) checkMissed(names []string, goOn func()) {
	if len(names) == 0 {
		goOn()
		return
	}
	name := names[0]
	errDeleted := hadNoEffect("queue '%s' in vhost '%s' was deleted after a message had been published to it", name, a.tx.vhost)
	if wasAsked := len(a.targets.byName[name]) > 0; wasAsked {
		a.end(errDeleted)
		return
	}
	a.tx.b.Metadata.LookupFresh(a.tx.vhost, name, func(q *meta.Queue, err error) {
		switch {
		case uplink.Unanswered(err) || a.tx.ch.IsClosing():
			a.end(errNotCommitted)
		case err != nil || q.Group != a.targets.scout.queues[name]:
			a.end(errDeleted)
		default:
			a.checkMissed(names[1:], goOn)
		}
	})
}
