package broker

import (
	"regexp"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
)

// takeUpUser reads what the user may do beyond its permission: publish in another's name,
// and use only certain routing keys.
func (c *Conn) takeUpUser() {
	user, _ := c.b.access.User(c.user)
	c.impersonates, c.topics = auth.MayImpersonate(user.Tags), nil
	permissions := c.b.access.TopicPermissionsOf(c.user, c.vhost)
	if len(permissions) == 0 {
		return
	}
	c.topics = make(map[string]*auth.Permission)
	variables := strings.NewReplacer("{username}", regexp.QuoteMeta(c.user), "{vhost}", regexp.QuoteMeta(c.vhost))
	for _, p := range permissions {
		c.topics[p.Exchange] = c.b.compile(meta.Permission{
			User: c.user, VHost: c.vhost, Write: variables.Replace(p.Write), Read: variables.Replace(p.Read),
		})
	}
}

// mayUseKeys refuses routing keys that the user's topic permission for an exchange does not cover.
func (c *Conn) mayUseKeys(a auth.Access, exchange string, keys ...string) *amqp.Error {
	p, restricted := c.topics[exchange]
	for i := 0; restricted && i < len(keys); i++ {
		if !p.Allows(a, keys[i]) {
			return amqp.Errorf(amqp.AccessRefused, "%s access to topic '%s' in exchange '%s' in vhost '%s' refused for user '%s'",
				a, keys[i], exchange, c.vhost, c.user)
		}
	}
	return nil
}
