package broker

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

// takeUpUser reads what the user may do beyond its permission: publish in another's name,
// and use only certain routing keys.
func (c *Conn) takeUpUser() {
	user, _ := c.b.access.User(c.user)
	if token := c.bearer.token; token != nil {
		user.Tags, c.topics = token.Tags, map[string]*auth.Permission{} // topicPermission fills it.
	} else {
		c.topics = c.b.topicPermissionsOf(c.user, c.vhost, c.clientID)
	}
	c.administers, c.impersonates = auth.RoleOf(user.Tags) == auth.Administrator, auth.MayImpersonate(user.Tags)
}

// topicPermissionsOf returns a user's, by exchange, or nil if it has none. Its connections share them. The client ID is empty
// but for a client of MQTT, which has its own if they have variables. It shares their compiled patterns all the same.
func (b *Broker) topicPermissionsOf(user, vhost, clientID string) map[string]*auth.Permission {
	name := meta.Name{VHost: vhost, Name: user}
	topics, known := b.topics[name]
	if known && clientID == "" {
		return topics
	}
	permissions := slices.Collect(b.access.TopicPermissions(user, vhost))
	isOwn := clientID != "" && slices.ContainsFunc(permissions, func(p meta.TopicPermission) bool { return auth.HasVariables(p.Read) || auth.HasVariables(p.Write) })
	if len(permissions) == 0 || known && !isOwn {
		return topics
	}
	topics = make(map[string]*auth.Permission)
	for _, p := range permissions {
		keys, err := p.Compile(b.patterns(), clientID, b.version())
		topics[p.Exchange] = b.orNothing(keys, err, user, vhost)
	}
	if !isOwn {
		b.topics[name] = topics
	}
	return topics
}

// checkBindingKey refuses a key that the user's topic permission does not cover.
func (c *Conn) checkBindingKey(b meta.Binding, done func(*amqp.Error)) {
	refusal := c.mayUseKeys(auth.Read, b.Source, b.Key)
	if refusal == nil {
		done(nil)
		return
	}
	c.b.node.Metadata.Lease(b.VHost, b.Source, func(source *feed.Route, err error) {
		if err == nil && router.IsTopic(source) {
			done(refusal)
		} else {
			done(fromMetadata(err))
		}
	})
}

// mayUseKeys refuses routing keys that the user's topic permission for an exchange does not cover.
// As in RabbitMQ, the caller ignores that unless the exchange is of the type topic.
func (c *Conn) mayUseKeys(a auth.Access, exchange string, keys ...string) *amqp.Error {
	p, restricted := c.topicPermission(exchange)
	if restricted && c.bearer.token != nil && !p.HasPattern(a) {
		return errNoKeyScope
	}
	steps := uplink.CheckSteps(p, a, keys...)
	if steps > routing.StepsMax {
		return amqp.Errorf(amqp.PreconditionFailed, "the message's routing keys are too costly to check against the topic permission "+
			"for exchange '%s' in vhost '%s': use fewer or shorter keys (%w)", exchange, c.vhost, health.RoutingSteps)
	}
	c.noteCheck(steps)
	for i := 0; restricted && i < len(keys); i++ {
		if !p.Allows(a, keys[i]) {
			return amqp.Errorf(amqp.AccessRefused, "%s access to topic '%s' in exchange '%s' in vhost '%s' refused for user '%s'",
				a, keys[i], exchange, c.vhost, c.user)
		}
	}
	return nil
}
