package broker

import (
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

const (
	// tokenCheckPeriod bounds how late a connection notices that its token's key was withdrawn, or that the clock has jumped.
	tokenCheckPeriod = 10 * time.Second
	// tokenTopicsMax is how many exchanges' topic permissions a connection keeps.
	tokenTopicsMax = 16
)

// errNoKeyScope is worded once, since most publishes under such scopes go to other types of exchange, and discard it.
var errNoKeyScope = amqp.Errorf(amqp.AccessRefused, "access to topic refused: a topic exchange needs a scope with routing keys, such as write:VHOST/EXCHANGE/*")

// bearer is the part of a Conn whose rights come from a token, and not from the metadata.
type bearer struct {
	token         *auth.Token
	permission    *auth.Permission // nil if no scope covers the vhost
	keyScopes     auth.KeyScopes
	keyScopesText string
	timer         *loop.Timer
}

// ConnectWithToken is Connect for the holder of a token that the caller has verified.
// revoked is also called when the token expires, unless Renew has replaced it.
func (b *Broker) ConnectWithToken(token *auth.Token, vhost string, revoked func(*amqp.Error)) (*Conn, *amqp.Error) {
	c, err := b.connect(token.User(), newBearer(token, vhost), vhost, revoked)
	if err != nil {
		return nil, err
	}
	if err := c.stand(token.MemoryBytes(), "token"); err != nil {
		c.Close(nil)
		return nil, err
	}
	c.watchToken()
	return c, nil
}

func newBearer(token *auth.Token, vhost string) bearer {
	if !token.Admits(vhost) {
		return bearer{token: token}
	}
	keyScopes := token.KeyScopes(vhost)
	return bearer{token: token, permission: token.Permission(vhost), keyScopes: keyScopes, keyScopesText: keyScopes.Text()}
}

// Renew replaces the connection's token with another of the same user, whose scopes apply at once.
// After an error the caller must Close.
func (c *Conn) Renew(token *auth.Token) *amqp.Error {
	next := newBearer(token, c.vhost)
	if _, refusal := c.b.admit(c.user, next, c.vhost); refusal != "" {
		return amqp.Errorf(amqp.NotAllowed, "%s", refusal)
	}
	if err := c.stand(token.MemoryBytes(), "token"); err != nil {
		return err
	}
	c.standing.Give(c.bearer.token.MemoryBytes())
	c.bearer.timer.Stop()
	c.bearer = next
	c.watchToken()
	c.review()
	return nil
}

// watchToken revokes the connection when its token lapses, even if it only consumes.
func (c *Conn) watchToken() {
	token := c.bearer.token
	c.bearer.timer = c.b.node.Loop.After(min(token.Expires.Sub(c.b.node.Loop.Wall()), tokenCheckPeriod), func() {
		if err := token.Lapsed(c.b.node.Loop.Wall()); err != nil {
			c.permission = nil
			c.revoke(err.Error())
		} else {
			c.watchToken()
		}
	})
}

// hasExpired is for a request that overtakes the timer, as it can when the process has been paused.
func (c *Conn) hasExpired() bool {
	return c.bearer.token != nil && !c.b.node.Loop.Wall().Before(c.bearer.token.Expires)
}

// goesBy reports whether a message's user-id names the connection's user. Consumers rely on that property,
// so the holder of a token may use its bare name only if that cannot be taken for another user's.
func (c *Conn) goesBy(id []byte) bool {
	if token := c.bearer.token; token != nil && string(id) == token.Name {
		_, isLocal := c.b.access.User(token.Name)
		return !isLocal && !strings.HasPrefix(token.Name, auth.TokenUserPrefix)
	}
	return string(id) == c.user
}

// topicPermission returns the routing keys that the user may use with an exchange, if they are restricted.
func (c *Conn) topicPermission(exchange string) (p *auth.Permission, restricted bool) {
	p, restricted = c.topics[exchange]
	if restricted || c.bearer.token == nil || exchange == "" {
		return p, restricted
	}
	exchange = strings.Clone(exchange) // It may be a view of a message.
	if len(c.topics) >= tokenTopicsMax {
		clear(c.topics)
	}
	c.noteCheck(uplink.CheckSteps(c.permission, auth.Write, exchange))
	c.topics[exchange] = c.bearer.token.TopicPermission(c.vhost, exchange)
	return c.topics[exchange], true
}
