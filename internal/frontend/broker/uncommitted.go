package broker

import (
	"cmp"
	"strconv"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A message that went to the quarantine without having been in a queue has a mark in place of the queue in which it died. The mark says who may read it.
// No queue has such a name, so no move back can double a live job's result. See journal/bugs/subscribers-queue-opens-an-uncommitted-message.md.
//
// It is followed by the quoted name of each queue or delayed exchange to which it was going, or by * if those are unknown.
const uncommitted = "amq.uncommitted"

// maySeeUncommitted asks for the right to read all that a mark names.
func (c *Conn) maySeeUncommitted(mark string, m amqp.Message) *amqp.Error {
	if mark == uncommitted {
		return c.mayReadAddressOf(m)
	}
	for rest := mark[len(uncommitted):]; rest != ""; {
		quoted, err := strconv.QuotedPrefix(rest)
		if err != nil {
			return c.mayReadAll()
		}
		name, _ := strconv.Unquote(quoted)
		if err := c.may(auth.Read, aQueue, name); err != nil {
			return err
		}
		rest = rest[len(quoted):]
	}
	return nil
}

func (c *Conn) mayReadAll() *amqp.Error {
	if c.trusted || c.permission.AllowsAll(auth.Read) {
		return nil
	}
	return amqp.Errorf(amqp.AccessRefused, "read access to a message in '%s' in vhost '%s' refused for user '%s': it takes the right to read every queue", meta.QuarantineQueue, c.vhost, c.user)
}

// mayReadAddressOf asks for the right that it takes to receive what is published as m was.
func (c *Conn) mayReadAddressOf(m amqp.Message) *amqp.Error {
	exchange, key := string(m.Exchange()), string(m.RoutingKey())
	if exchange == "" {
		return c.may(auth.Read, aQueue, key)
	}
	return cmp.Or(c.may(auth.Read, anExchange, exchange), c.mayUseKeys(auth.Read, exchange, key))
}
