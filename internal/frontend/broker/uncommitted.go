package broker

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A message that goes to the quarantine without having been in a queue has a mark in place of the queue in which it died. The mark says who may read it.
// No queue has such a name, so no move back can double a live job's result. See journal/bugs/subscribers-queue-opens-an-uncommitted-message.md.
const (
	// uncommitted is followed by the quoted name of each queue or delayed exchange to which it was going. Alone, it says that there was none.
	uncommitted = "amq.uncommitted"
	// uncommittedForAny says that those are unknown, do not fit, or were all named by the server.
	uncommittedForAny = uncommitted + "*"
)

func (l *letter) noteRoute(route *routing.Route) {
	if len(l.message.Exchange()) == 0 {
		return
	}
	if mark := l.markFor(route); mark != uncommitted || l.goesTo == "" {
		l.goesTo = mark
	}
}

func (l *letter) markFor(route *routing.Route) string {
	mark := append(make([]byte, 0, amqp.ShortStringMax), uncommitted...)
	onlyServerNamed := true // Whoever uses one such queue has the permission for them all, so their names guard nothing.
	fits := func(name string) bool {
		onlyServerNamed = onlyServerNamed && strings.HasPrefix(name, "amq.")
		mark = strconv.AppendQuote(mark, name)
		return len(mark) <= amqp.ShortStringMax
	}
	if route.TooCostly() {
		return uncommittedForAny
	}
	for _, t := range route.Queues {
		if !fits(strings.TrimPrefix(t.Name, meta.DelayQueuePrefix)) {
			return uncommittedForAny
		}
	}
	if route.ByName {
		for _, name := range append(l.moreKeys(), view(l.message.RoutingKey())) {
			if !isReplyAddress(name) && !fits(name) {
				return uncommittedForAny
			}
		}
	}
	if onlyServerNamed && len(mark) > len(uncommitted) {
		return uncommittedForAny
	}
	return string(mark)
}

// asUncommitted returns the letter as the quarantine keeps it.
func (l *letter) asUncommitted() amqp.Message {
	mark := cmp.Or(l.goesTo, uncommittedForAny)
	if len(l.message.Exchange()) == 0 {
		if mark = l.markFor(&routing.Route{ByName: true}); mark == uncommittedForAny && l.keysIn == nil && !strings.HasPrefix(view(l.message.RoutingKey()), "amq.") {
			mark = uncommitted // Its key names its only queue.
		}
	}
	return l.stored().Quarantined(mark)
}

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
