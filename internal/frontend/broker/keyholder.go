package broker

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
)

// A routing key needs the topic permission of whoever chose it, at every topic exchange that it ever reaches. So a message
// remembers its publisher, if that one's keys are limited, and a queue remembers who declared its dead-letter route.
// A dead letter or a due message that either may not send goes to the quarantine. See journal/who-answers-for-a-key.md.

const (
	// fewScopesBytesMax is the size beyond which a message carries only the scopes that bear on its key.
	fewScopesBytesMax = 256
	// scopeBytesPerStep gives the work of finding those.
	scopeBytesPerStep = 8
)

// answersForKeys is false if no permission limits the connection.
func (c *Conn) answersForKeys() bool { return !c.trusted }

func (c *Conn) publisherOf(m amqp.Message) form.Keyholder {
	switch {
	case c.bearer.token != nil:
	case c.clientID != "" && c.b.version() >= version.Seventh:
		return form.HolderOfDevice(c.user, c.clientID)
	default:
		return form.HolderOfUser(c.user)
	}
	scopes := c.bearer.keyScopesText
	fieldsWithKeys := []string{routing.CC, routing.BCC, form.BccHeader}
	if len(scopes) > fewScopesBytesMax && !slices.ContainsFunc(fieldsWithKeys, m.Header().HasField) {
		c.noteCheck(len(scopes) / scopeBytesPerStep)
		scopes = c.bearer.keyScopes.TextFor(form.View(m.RoutingKey()))
	}
	return form.HolderOfToken("", scopes)
}

// withKeyholder makes the user answer for a message's keys, if its own are limited.
func (c *Conn) withKeyholder(m amqp.Message) amqp.Message {
	if !c.limitsKeys() || !c.answersForKeys() {
		return m
	}
	h := m.Header()
	if !h.HasTable() { // Consumers must not see a table either.
		h = h.WithField(form.NoTableHeader, nil)
	}
	return m.WithHeader(h.WithField(form.KeyholderHeader, string(c.publisherOf(m))))
}

// declarerOf returns what a new queue keeps as meta.Queue.Declarer.
func (c *Conn) declarerOf(q policy.Queue) string {
	if _, hasRoute := q.Args["x-dead-letter-exchange"]; !hasRoute || !c.answersForKeys() {
		return ""
	}
	if token := c.bearer.token; token != nil {
		return string(form.HolderOfToken(token.Name, c.bearer.keyScopesText))
	}
	return string(form.HolderOfUser(c.user))
}

// renewDeclarer gives a queue the present scopes of the token's holder who declared it, if they would let it make the route anew.
// Drover has no other way to learn that they have changed. After a failure the former scopes stay, and the next declare tries again.
func (t *topology) renewDeclarer(q *meta.Queue, done func()) {
	declarer := t.conn.declarerOf(declaredQueue(q))
	name, _, isToken := form.Keyholder(declarer).Token()
	formerName, _, wasToken := form.Keyholder(q.Declarer).Token()
	if !isToken || !wasToken || name != formerName || declarer == q.Declarer {
		done()
		return
	}
	t.conn.checkDeadLetterRoute(q.Args, func(refusal *amqp.Error) {
		if refusal != nil {
			done()
			return
		}
		t.command(meta.RenewDeclarer{Group: q.Group, Former: q.Declarer, Declarer: declarer}, func(*amqp.Error) { done() })
	})
}
