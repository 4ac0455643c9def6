package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
)

// These are the keys of a policy that say where messages go.
const (
	policyAlternate      = "alternate-exchange"
	policyLetterExchange = "dead-letter-exchange"
	policyLetterKey      = "dead-letter-routing-key"
)

// PolicyRoutes reports whether a policy's definition says where messages go.
func PolicyRoutes(definition amqp.Table) bool {
	return definition[policyAlternate] != nil || definition[policyLetterExchange] != nil || definition[policyLetterKey] != nil
}

// CheckPolicyRoutes refuses a policy's definition that leads where the user could not make a route by arguments.
func (ch *Channel) CheckPolicyRoutes(definition amqp.Table, done func(*amqp.Error)) {
	c := ch.conn
	if definition[policyLetterKey] != nil && c.limitsKeys() { // A queue's arguments can pair that key with any exchange.
		done(amqp.Errorf(amqp.AccessRefused, "user '%s' may not use every topic in vhost '%s', so its policies may not have a %s", c.user, c.vhost, policyLetterKey))
		return
	}
	check := func(key string, then func()) {
		exchange, isSet := definition[key].(string)
		if !isSet {
			then()
			return
		}
		if err := c.may(auth.Write, anExchange, exchange); err != nil {
			done(err)
			return
		}
		c.checkRoute(exchange, nil, func(err *amqp.Error) {
			if err != nil {
				done(err)
			} else {
				then()
			}
		})
	}
	check(policyLetterExchange, func() { check(policyAlternate, func() { done(nil) }) })
}
