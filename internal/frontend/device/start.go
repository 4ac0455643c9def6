package device

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/mqtt"
)

const (
	// A connection that has replaced another at a limit asks so often, and so many times, for the place that this had.
	// A dead node's connections count for several seconds.
	admitPause    = 200 * time.Millisecond
	admitTriesMax = 50
	// Between its questions about a predecessor's will, a connection waits for a tenth of its age, within these bounds.
	willPauseMin, willPauseMax = 250 * time.Millisecond, 3 * time.Second
)

// Start asks for the broker's admission, claims the client ID, and answers the CONNECT. Whatever can refuse that comes before the takeover.
func (c *Conn) Start(hello *mqtt.Connect) {
	c.isBusy = true // Even if its client leaves at once, nothing is carried out before its admission.
	if err := c.hub.checkVersion(); err != nil {
		c.fail(fromMetadata(err))
		return
	}
	if hello.Will != nil {
		if err := cmp.Or(c.broker.MayPublish(hello.Will), c.hub.checkRoomForWill(c.client.VHost)); err != nil {
			c.fail(err)
			return
		}
	}
	cmd := c.attachment(hello)
	c.broker.Admit(func(err *amqp.Error) {
		// The connection that has used up the limit may be this device's last.
		if cmd.OnlyReplaces = broker.IsTenantsLimit(err); err == nil || cmd.OnlyReplaces && c.state == connecting {
			(&claim{conn: c, cmd: cmd, limit: err}).begin()
		} else {
			c.fail(err)
		}
	})
}

func (c *Conn) attachment(hello *mqtt.Connect) meta.AttachDevice {
	cmd := meta.AttachDevice{Owner: c.owner, Presence: meta.Presence{Client: c.client}, SessionQueue: mqtt.QueueName(c.client.Name, 1)}
	mayRead, mayDelete := c.broker.MayUseQueue(auth.Read, cmd.SessionQueue) == nil, c.broker.MayUseQueue(auth.Configure, cmd.SessionQueue) == nil
	cmd.Discards, cmd.Yields = hello.IsClean && mayDelete, c.hub.isSeventh()
	if hello.Will != nil {
		cmd.Will, cmd.RetainsWill = c.broker.AsWill(c.hub.withID(hello.Will)), hello.RetainsWill
		c.will = amqp.NewMessage(mqtt.Exchange, string(cmd.Will.RoutingKey()), cmd.Will.Header(), nil)
	}
	if hello.Will != nil || cmd.Yields {
		cmd.Author = c.broker.Author()
	}
	if cmd.Yields {
		cmd.MayNotUseSession = hello.IsClean && !mayDelete || !hello.IsClean && !mayRead
		cmd.OwnsItsID = mayRead || c.broker.MayUseQueue(auth.Read, mqtt.QueueName(c.client.Name, 0)) == nil
	}
	return cmd
}

// succeedAll calls then unless the connection is aborted first. It does not ask the node of the silent one again.
func (c *Conn) succeedAll(earlier []meta.Predecessor, silent meta.Owner, then func()) {
	awaited := 1 + len(earlier)
	succeeded := func() {
		if awaited--; awaited == 0 && c.state < aborted {
			then()
		}
	}
	for _, p := range earlier {
		if p.WillKey != "" {
			c.unsentWills = append(c.unsentWills, p.WillKey)
		}
		c.follow(p, p.Owner == silent, succeeded)
	}
	succeeded()
}

// follow calls succeeded once the predecessor's will can no longer replace a retained message, and goes on asking until it has been sent.
func (c *Conn) follow(p meta.Predecessor, isSilent bool, succeeded func()) {
	c.hub.succeed(p, isSilent, func(f fate) {
		switch i := slices.Index(c.unsentWills, p.WillKey); {
		case i < 0:
		case f.IsSent:
			c.unsentWills = slices.Delete(c.unsentWills, i, i+1)
			c.hub.loop.Defer(c.Resume)
		case c.state < aborted:
			next := func() {}
			if p.Sender = f.Sender; f.IsUnretained {
				next = succeeded
			}
			if c.acksWaitFor(p.WillKey) {
				c.hub.urge(p)
			}
			pause := min(max((c.hub.loop.Now()-c.attachedAt)/10, willPauseMin), willPauseMax)
			c.hub.loop.After(pause, func() { c.follow(p, false, next) })
		}
		if !f.IsUnretained {
			succeeded()
		}
	})
}

// acksWaitFor reports whether the client has messages to acknowledge, and its acks would wait behind a publish with the key of a will.
func (c *Conn) acksWaitFor(willKey string) bool {
	isNext := len(c.backlog) > 0 && c.backlog[0].Type == mqtt.Publish && string(c.backlog[0].Message.RoutingKey()) == willKey
	return isNext && len(c.deliveries.unacked) > 0
}

// followsAWill reports whether m must wait. It would wait anyway, since it goes to the same queues as that will.
func (c *Conn) followsAWill(m amqp.Message) bool {
	return len(c.unsentWills) > 0 && slices.Contains(c.unsentWills, string(m.RoutingKey()))
}

func (c *Conn) admitAgain(tries int, then func()) {
	c.broker.AdmitToTenants(func(err *amqp.Error) {
		switch {
		case c.state != connecting:
			c.Abort()
		case err == nil:
			then()
		case tries > 1:
			c.hub.loop.After(admitPause, func() {
				if c.state == connecting {
					c.admitAgain(tries-1, then)
				} else {
					c.Abort()
				}
			})
		default:
			c.fail(err)
		}
	})
}

// accept answers the CONNECT, if its client is still there, and lets the packets behind it go.
func (c *Conn) accept(isSessionPresent, hasWill bool) {
	if c.state == connecting {
		c.state, c.sendsWill = open, hasWill && !c.hasDisconnected
		c.Accept(isSessionPresent)
		c.hub.loop.Defer(c.releaseHeld)
	}
	if hasWill && c.hasDisconnected {
		c.disarmWill()
	}
	c.carryOn()
}
