package broker

import (
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/version"
)

// A routing key needs the topic permission of whoever chose it, at every topic exchange that it ever reaches. So a message
// remembers its publisher, if that one's keys are limited, and a queue remembers who declared its dead-letter route.
// A dead letter or a due message that either may not send goes to the quarantine. See journal/who-answers-for-a-key.md.

// keyholderHeader has the keyholder who chose a message's routing keys. Clients never see it.
// Only version.Fourth writes it, since an older node would pass it on.
const keyholderHeader = trailHeader + "-by"

// A keyholder stands for a user whose connection may have gone. It is a prefix, and a local user's name or a token's auth.KeyScopes.
type keyholder string

const (
	localKeyholder = "u"
	tokenKeyholder = "t"
)

// keyholder is empty if no permission limits the connection, or the cluster cannot yet store one.
func (c *Conn) keyholder() keyholder {
	switch {
	case c.trusted || c.b.version() < version.Fourth:
		return ""
	case c.bearer.token != nil:
		return c.bearer.keyholder
	}
	return keyholder(localKeyholder + c.user)
}

// withKeyholder makes the user answer for a message's keys, if its own are limited.
func (c *Conn) withKeyholder(m amqp.Message) amqp.Message {
	if !c.limitsKeys() || c.keyholder() == "" {
		return m
	}
	h := m.Header()
	if !h.HasTable() { // Consumers must not see a table either.
		h = h.WithField(noTableHeader, nil)
	}
	return m.WithHeader(h.WithField(keyholderHeader, string(c.keyholder())))
}

// noTableHeader says that a message had no table of headers before it got keyholderHeader.
const noTableHeader = trailHeader + "-bare"

// declarerOf returns what a new queue keeps as meta.Queue.Declarer.
func (c *Conn) declarerOf(q policy.Queue) string {
	if _, hasRoute := q.Args["x-dead-letter-exchange"]; !hasRoute {
		return ""
	}
	return string(c.keyholder())
}

// limitsKeys is Conn.limitsKeys for a keyholder.
func (c *courier) limitsKeys(k keyholder) bool {
	if user, isLocal := strings.CutPrefix(string(k), localKeyholder); isLocal {
		return !c.b.knowsUsers() || c.b.topicPermissions(user, c.vhost) != nil
	}
	return len(k) > len(tokenKeyholder)
}

func (b *Broker) knowsUsers() bool {
	b.clusterChanged(b.metadata.Cluster())
	return b.access != nil
}

// noteNewKey precedes the readdressing of a letter whose key its queue replaces. The declarer answers for that from then on.
func (c *courier) noteNewKey(p *amqp.Properties) {
	if delete(p.Headers, keyholderHeader); !c.limitsKeys(c.declarer) {
		return
	}
	if p.Headers == nil {
		p.Headers = amqp.Table{}
	}
	p.Headers[keyholderHeader] = string(c.declarer)
}

// keysAt returns the keys that k may use with an exchange, if they are limited. A token needs a scope only for an exchange that it has named.
func (c *courier) keysAt(k keyholder, exchange string, hasNamed bool) (p *auth.Permission, isLimited bool) {
	if scopes, isToken := strings.CutPrefix(string(k), tokenKeyholder); isToken {
		p = auth.KeysAt(scopes, exchange)
		return p, hasNamed || p.HasPattern(auth.Write)
	}
	p, isLimited = c.b.topicPermissions(strings.TrimPrefix(string(k), localKeyholder), c.vhost)[exchange]
	return p, isLimited
}

// isForbidden reports whether the last walk has taken a letter's keys where its publisher or its queue's declarer may not use them.
func (s *survey) isForbidden(m amqp.Message, moreKeys []string) bool {
	if len(s.resolver.topics) == 0 {
		return false
	}
	if !s.b.knowsUsers() {
		s.metClosed = true
		return false
	}
	keys, steps := append([]string{view(m.RoutingKey())}, moreKeys...), 0
	defer func() { s.steps += min(steps, routing.StepsMax) }()
	forbids := func(k keyholder, exchange string, hasNamed bool) bool {
		if k == "" {
			return false
		}
		p, isLimited := s.keysAt(k, exchange, hasNamed)
		steps += len(k) + checkSteps(p, auth.Write, keys...)
		return steps > routing.StepsMax || isLimited && slices.ContainsFunc(keys, func(key string) bool { return !p.Allows(auth.Write, key) })
	}
	publisher := keyholder(m.Header().FieldText(keyholderHeader))
	return slices.ContainsFunc(s.resolver.topics, func(exchange string) bool {
		return forbids(publisher, exchange, false) || forbids(s.declarer, exchange, exchange == string(m.Exchange()))
	})
}
