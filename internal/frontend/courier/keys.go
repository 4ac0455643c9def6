package courier

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

// declarer is that of the queue's latest record.
func (c *courier) declarer() form.Keyholder { return form.Keyholder(c.latestRecord().Declarer) }

// limitsKeys is Conn.limitsKeys for a keyholder.
func (c *courier) limitsKeys(k form.Keyholder) bool {
	if user, isLocal := k.User(); isLocal {
		return !c.b.rights.KnowsUsers() || c.b.rights.TopicPermissions(user, c.vhost, "") != nil
	}
	_, scopes, _ := k.Token()
	return scopes != ""
}

// noteNewKey precedes the readdressing of a letter whose key its queue replaces. The declarer answers for that from then on.
func (c *courier) noteNewKey(p *amqp.Properties) {
	delete(p.Headers, form.KeyholderHeader)
	if !c.limitsKeys(c.declarer()) {
		return
	}
	if p.Headers == nil {
		p.Headers = amqp.Table{}
	}
	p.Headers[form.KeyholderHeader] = string(c.declarer())
}

// keysAt returns the keys that k may use with an exchange, if they are limited. A token needs a scope only for an exchange that it has named.
func (c *courier) keysAt(k form.Keyholder, exchange string, hasNamed bool) (p *auth.Permission, isLimited bool) {
	if _, scopes, isToken := k.Token(); isToken {
		p = auth.KeysAt(scopes, exchange)
		return p, hasNamed || p.HasPattern(auth.Write)
	}
	user, _ := k.User()
	p, isLimited = c.b.rights.TopicPermissions(user, c.vhost, k.ClientID())[exchange]
	return p, isLimited
}

// isForbidden reports whether the last walk has taken a letter's keys where its publisher or its queue's declarer may not use them.
func (s *routeBatch) isForbidden(m amqp.Message, moreKeys []string) bool {
	if len(s.router.Topics) == 0 {
		return false
	}
	if !s.b.rights.KnowsUsers() {
		s.mustWait = true
		return false
	}
	keys, steps := append([]string{form.View(m.RoutingKey())}, moreKeys...), 0
	defer func() { s.steps += min(steps, routing.StepsMax) }()
	forbids := func(k form.Keyholder, exchange string, hasNamed bool) bool {
		if k == "" {
			return false
		}
		p, isLimited := s.keysAt(k, exchange, hasNamed)
		steps += len(k) + uplink.CheckSteps(p, auth.Write, keys...)
		return steps > routing.StepsMax || isLimited && slices.ContainsFunc(keys, func(key string) bool { return !p.Allows(auth.Write, key) })
	}
	publisher := form.Keyholder(m.Header().FieldText(form.KeyholderHeader))
	return slices.ContainsFunc(s.router.Topics, func(exchange string) bool {
		return forbids(publisher, exchange, false) || forbids(s.declarer(), exchange, exchange == string(m.Exchange()))
	})
}
