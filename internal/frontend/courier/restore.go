package courier

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// Restoration is some messages of a backup, for one queue. It is safe to send any number of times, through any nodes.
type Restoration struct {
	VHost string
	Group ident.Group
	// Stamp is that of the first message. The others have the next numbers.
	Stamp    queue.Stamp
	Messages []queue.Exported
	// PassesLimit gives them queue.WasOverLimit.
	PassesLimit bool
}

// Restored answers a Restoration.
type Restored struct {
	// Taken counts the first messages that are saved.
	Taken int
	// Full and NoRoom say that the next one met a length limit, or a full disk.
	Full, NoRoom bool
}

// Restore sends messages to their queue, flagged as redelivered. It checks no permission.
func (b *Depot) Restore(r *Restoration, done func(Restored, error)) {
	if len(r.Messages) == 0 {
		done(Restored{}, nil)
		return
	}
	answer, open, to := Restored{Taken: len(r.Messages)}, len(r.Messages), b.Sessions.Queue(r.Group, nil).Of(r.VHost)
	for i := range r.Messages {
		m, stamp := asRestored(r.Messages[i].Payload), r.Stamp
		stamp.Number, stamp.Redelivered, stamp.WaitedMillis = stamp.Number+uint64(i), true, r.Messages[i].WaitedMillis
		terms := r.Messages[i].Terms(form.TermsOf(m.Header()).MessagePriority)
		if r.PassesLimit {
			terms.Options |= queue.WasOverLimit
		}
		to.Forward(m, len(m.Body()), terms, stamp, func(result queue.Result, err error) {
			if a := answerOf(result, err); a.Verdict != deadletter.Taken && i < answer.Taken {
				answer = Restored{Taken: i, Full: a.Verdict == deadletter.Refused, NoRoom: a.NoRoom}
			}
			open--
			if open == 0 {
				done(answer, nil)
			}
		})
	}
}

// NotFor returns a message that was about to leave its queue, in a form that goes to none of some queues once it is restored.
// A letter whose headers have no room for that goes to them again.
func NotFor(payload amqp.Message, queues []string) amqp.Message {
	if len(queues) == 0 {
		return payload
	}
	if address, m := payload.CutEnvelope(); address != nil {
		a := queue.ReadAddress(address)
		a.To = slices.DeleteFunc(a.To, func(to queue.Addressee) bool { return slices.Contains(queues, to.Name) })
		return append(amqp.AppendEnvelope(nil, a.Append(nil)), m...)
	}
	rest, earlier := cutTakers(payload)
	var names []any
	for _, name := range append(earlier, queues...) {
		names = append(names, name)
	}
	if h := rest.Header().WithField(form.TakersHeader, names); len(h) <= amqp.HeaderBytesMax {
		return rest.WithHeader(h)
	}
	return payload
}

// cutTakers undoes NotFor for a letter.
func cutTakers(m amqp.Message) (_ amqp.Message, queues []string) {
	field, isSet := m.Header().Field(form.TakersHeader)
	if !isSet {
		return m, nil
	}
	names, _ := field.([]any)
	for _, name := range names {
		queues = append(queues, form.ShortString(name))
	}
	return m.WithHeader(m.Header().WithoutField(form.TakersHeader)), queues
}
