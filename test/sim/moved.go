package sim

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// moveInto publishes as `drover migrate` does, to a queue with a low limit.
// The queue is judged as one without a limit, so a
// message that another pushes out counts as lost. A full queue that drops its head also does so when a consumer gives
// a message back, so such a queue is consumed only after the publisher has stopped.
func (c *cluster) moveInto(name string) {
	const user = "mover"
	isAllowed := func(n *node) bool {
		cluster := n.Feed.Cluster()
		if cluster == nil {
			return false
		}
		_, found := cluster.Access.Permission(user, "/")
		return found
	}
	hasLogin := func() bool { return len(c.where(func(n *node) bool { return c.serving(n) && isAllowed(n) })) > 0 }
	c.repeat(time.Second, func() {
		if !hasLogin() {
			c.order(meta.PutUser{User: meta.User{Name: user, Tags: []string{"impersonator"}}})
			c.order(meta.PutPermission{Permission: meta.Permission{User: user, VHost: "/", Write: ".*"}})
		}
	})
	c.await("the mover has a login", time.Minute, hasLogin)
	overflow := pick(c, "drop-head", "reject-publish")
	q := c.declareNow(name, amqp.Table{"x-max-length": 20, "x-max-length-bytes": 2000, "x-overflow": overflow})
	p := c.newPublisher(q)
	p.user, p.suits = user, isAllowed
	setFlags := func(flags amqp.MoveFlags) { p.envelope = &amqp.Moved{Flags: flags, Key: name} }
	setFlags(0)
	c.repeat(time.Second, func() { setFlags(pick(c, 0, amqp.FollowsLast)) })
	c.atHeal = append(c.atHeal, func() { setFlags(0) })
	p.start()
	o := c.newConsumer(q)
	o.workMax, o.prefetch = time.Second, 1
	if overflow != "drop-head" {
		o.start()
		return
	}
	c.atHeal = append(c.atHeal, func() {
		p.stopped = true
		c.After(time.Minute, o.start) // Publishes may be under way even if their connection has ended.
	})
}

// logIn opens the broker's end of the connection, on the node's loop.
func (k *connection) logIn() *broker.Conn {
	if k.user != "" {
		conn, err := k.process.Broker.Connect(k.user, "/", func(*amqp.Error) {})
		if err == nil {
			return conn
		}
		k.c.failf("%s refuses the user %s: %v", k.node.name, k.user, err)
	}
	return k.process.Broker.ConnectTrusted("/")
}
