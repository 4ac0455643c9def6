package broker

import (
	"net/url"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A routing key needs the topic permission of whoever chose it, at every topic exchange that it ever reaches. So a message
// remembers its publisher, if that one's keys are limited, and a queue remembers who declared its dead-letter route.
// A dead letter or a due message that either may not send goes to the quarantine. See journal/who-answers-for-a-key.md.

// keyholderHeader has the keyholder who chose a message's routing keys. Clients never see it.
const keyholderHeader = trailHeader + "-by"

// A keyholder stands for a user whose connection may have gone. It is a prefix, and then a local user's name.
// Or it is another prefix, a token's name if it is a declarer, a space, and a text of auth.KeyScopes.
type keyholder string

const (
	localKeyholder = "u"
	tokenKeyholder = "t"
	// fewScopesBytesMax is the size beyond which a message carries only the scopes that bear on its key.
	fewScopesBytesMax = 256
	// scopeBytesPerStep gives the work of finding those.
	scopeBytesPerStep = 8
)

func holderOfToken(name, scopes string) keyholder {
	return keyholder(tokenKeyholder + url.QueryEscape(name) + " " + scopes)
}

func (k keyholder) token() (escapedName, scopes string, isToken bool) {
	rest, isToken := strings.CutPrefix(string(k), tokenKeyholder)
	escapedName, scopes, _ = strings.Cut(rest, " ")
	return escapedName, scopes, isToken
}

// answersForKeys is false if no permission limits the connection.
func (c *Conn) answersForKeys() bool { return !c.trusted }

func (c *Conn) publisherOf(m amqp.Message) keyholder {
	if c.bearer.token == nil {
		return keyholder(localKeyholder + c.user)
	}
	scopes := c.bearer.keyScopesText
	fieldsWithKeys := []string{routing.CC, routing.BCC, bccHeader}
	if len(scopes) > fewScopesBytesMax && !slices.ContainsFunc(fieldsWithKeys, m.Header().HasField) {
		c.noteCheck(len(scopes) / scopeBytesPerStep)
		scopes = c.bearer.keyScopes.TextFor(view(m.RoutingKey()))
	}
	return holderOfToken("", scopes)
}

// withKeyholder makes the user answer for a message's keys, if its own are limited.
func (c *Conn) withKeyholder(m amqp.Message) amqp.Message {
	if !c.limitsKeys() || !c.answersForKeys() {
		return m
	}
	h := m.Header()
	if !h.HasTable() { // Consumers must not see a table either.
		h = h.WithField(noTableHeader, nil)
	}
	return m.WithHeader(h.WithField(keyholderHeader, string(c.publisherOf(m))))
}

// noTableHeader says that a message had no table of headers before it got keyholderHeader.
const noTableHeader = trailHeader + "-bare"

// declarerOf returns what a new queue keeps as meta.Queue.Declarer.
func (c *Conn) declarerOf(q policy.Queue) string {
	if _, hasRoute := q.Args["x-dead-letter-exchange"]; !hasRoute || !c.answersForKeys() {
		return ""
	}
	if token := c.bearer.token; token != nil {
		return string(holderOfToken(token.Name, c.bearer.keyScopesText))
	}
	return localKeyholder + c.user
}

// renewDeclarer gives a queue the present scopes of the token's holder who declared it, if they would let it make the route anew.
// Drover has no other way to learn that they have changed. After a failure the former scopes stay, and the next declare tries again.
func (ch *Channel) renewDeclarer(q *meta.Queue, done func()) {
	declarer := ch.conn.declarerOf(declaredQueue(q))
	name, _, isToken := keyholder(declarer).token()
	formerName, _, wasToken := keyholder(q.Declarer).token()
	if !isToken || !wasToken || name != formerName || declarer == q.Declarer {
		done()
		return
	}
	ch.conn.checkDeadLetterRoute(q.Args, func(refusal *amqp.Error) {
		if refusal != nil {
			done()
			return
		}
		ch.command(meta.RenewDeclarer{Group: q.Group, Former: q.Declarer, Declarer: declarer}, func(*amqp.Error) { done() })
	})
}

// declarer is that of the queue's latest record.
func (c *courier) declarer() keyholder { return keyholder(c.latestRecord().Declarer) }

// limitsKeys is Conn.limitsKeys for a keyholder.
func (c *courier) limitsKeys(k keyholder) bool {
	if user, isLocal := strings.CutPrefix(string(k), localKeyholder); isLocal {
		return !c.b.knowsUsers() || c.b.topicPermissions(user, c.vhost) != nil
	}
	_, scopes, _ := k.token()
	return scopes != ""
}

func (b *Broker) knowsUsers() bool {
	b.clusterChanged(b.metadata.Cluster())
	return b.access != nil
}

// noteNewKey precedes the readdressing of a letter whose key its queue replaces. The declarer answers for that from then on.
func (c *courier) noteNewKey(p *amqp.Properties) {
	if delete(p.Headers, keyholderHeader); !c.limitsKeys(c.declarer()) {
		return
	}
	if p.Headers == nil {
		p.Headers = amqp.Table{}
	}
	p.Headers[keyholderHeader] = string(c.declarer())
}

// keysAt returns the keys that k may use with an exchange, if they are limited. A token needs a scope only for an exchange that it has named.
func (c *courier) keysAt(k keyholder, exchange string, hasNamed bool) (p *auth.Permission, isLimited bool) {
	if _, scopes, isToken := k.token(); isToken {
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
		s.mustWait = true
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
		return forbids(publisher, exchange, false) || forbids(s.declarer(), exchange, exchange == string(m.Exchange()))
	})
}
