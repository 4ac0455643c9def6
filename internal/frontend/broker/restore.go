package broker

import (
	"github.com/drover-mq/drover/internal/base/ident"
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

// Restore sends messages to their queue, flagged as redelivered. It checks no permission, and needs version.Fourth.
func (b *Broker) Restore(r *Restoration, done func(Restored, error)) {
	if len(r.Messages) == 0 {
		done(Restored{}, nil)
		return
	}
	answer, open, to := Restored{Taken: len(r.Messages)}, len(r.Messages), b.sessions.Queue(r.Group, nil).Of(r.VHost)
	for i := range r.Messages {
		m, stamp := asRestored(r.Messages[i].Payload), r.Stamp
		stamp.Number, stamp.Redelivered, stamp.WaitedMillis = stamp.Number+uint64(i), true, r.Messages[i].WaitedMillis
		terms := r.Messages[i].Terms(termsOf(m.Header()).MessagePriority)
		if r.PassesLimit {
			terms.Options |= queue.WasOverLimit
		}
		to.Forward(m, len(m.Body()), terms, stamp, func(result queue.Result, err error) {
			if a := answerOf(result, err); a.Verdict != deadletter.Taken && i < answer.Taken {
				answer = Restored{Taken: i, Full: a.Verdict == deadletter.Refused, NoRoom: a.NoRoom}
			}
			if open--; open == 0 {
				done(answer, nil)
			}
		})
	}
}
