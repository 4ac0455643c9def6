package broker

import (
	"cmp"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
)

// Intake has the terms on which a node takes a client's message, by whichever protocol it comes.
// They apply before the message has been read, so any goroutine may use them.
type Intake struct {
	BodyBytesMax int
	// Alarm says why no message is taken for now, or is nil.
	Alarm atomic.Pointer[string]
}

// CheckBodySize refuses a body that is over the limit.
func CheckBodySize(bytes uint64, bytesMax int) *amqp.Error {
	if bytes > uint64(bytesMax) {
		return amqp.Errorf(amqp.PreconditionFailed, "message size %d is larger than configured max size %d (%w, set by --max-message-size)", bytes, bytesMax, health.MessageBytes)
	}
	return nil
}

// Admit judges a message whose sender cannot be blocked. It refuses what would make any other publisher wait.
func (in *Intake) Admit(from *Conn, m amqp.Message) *amqp.Error {
	if err := CheckBodySize(uint64(len(m.Body())), in.BodyBytesMax); err != nil {
		return err
	}
	alarm := cmp.Or(in.Alarm.Load(), new(string))
	if reason := cmp.Or(*alarm, from.b.tenants.WhyBlocked(from.tenants.VHost)); reason != "" {
		return amqp.Errorf(amqp.InternalError, "the message was not published, because publishers are blocked: %s", reason)
	}
	return nil
}
