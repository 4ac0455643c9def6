package device

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/mqtt"
)

const (
	// A connection that has replaced another at a limit asks so often, and so many times, for the place that this had.
	// A dead node's connections count for several seconds.
	admitPause    = 200 * time.Millisecond
	admitTriesMax = 50
	// While a claim to a client ID is slow, its client is pinged. If that goes unheard, its close may have been lost in the same cut.
	pingPause  = 500 * time.Millisecond
	unheardMax = 3 * time.Second
	// Between its questions about a predecessor's will, a connection waits for a tenth of its age, within these bounds.
	willPauseMin, willPauseMax = 250 * time.Millisecond, 3 * time.Second
)

var errUnheard = errors.New("the client has been out of reach while its CONNECT waited for the metadata")

// Start asks for the broker's admission, claims the client ID, and answers the CONNECT.
func (c *Conn) Start(hello *mqtt.Connect) {
	if err := c.hub.checkVersion(); err != nil {
		c.fail(fromMetadata(err))
		return
	}
	presence := meta.Presence{Client: c.client}
	if hello.Will != nil {
		if err := cmp.Or(c.broker.MayPublish(hello.Will), c.hub.checkRoomForWill(c.client.VHost)); err != nil {
			c.fail(err)
			return
		}
		presence.Will, presence.RetainsWill, presence.Author = c.hub.withID(hello.Will), hello.RetainsWill, c.broker.Author()
	}
	cmd := meta.AttachDevice{Owner: c.owner, Presence: presence, SessionQueue: durableQueue(c.client.Name)}
	cmd.Discards = hello.IsClean && c.broker.MayUseQueue(auth.Configure, cmd.SessionQueue) == nil
	c.isBusy = true // Even if its client leaves at once, nothing is carried out before its admission.
	c.broker.Admit(func(err *amqp.Error) {
		// The connection that has used up the limit may be this device's last.
		cmd.OnlyReplaces, c.isBusy = broker.IsTenantsLimit(err), err != nil
		defer c.Resume()
		switch {
		case err == nil, cmd.OnlyReplaces && c.state == connecting:
			c.attach(cmd, err)
		default:
			c.fail(err)
		}
	})
}

// attach is given the limit that the connection has met, if it has.
func (c *Conn) attach(cmd meta.AttachDevice, limit *amqp.Error) {
	heardAt := c.hub.loop.Now()
	wanted := func() error { // Its client may be elsewhere by now, and must not be ousted there.
		switch {
		case c.state != connecting || c.HasGone():
			return meta.ErrWithdrawn
		case c.hub.loop.Now()-heardAt > unheardMax:
			return errUnheard
		}
		return nil
	}
	var pinging *loop.Timer
	pinging = c.hub.loop.After(pingPause, func() {
		c.Ping(func() {
			if heardAt = c.hub.loop.Now(); c.isAttaching {
				c.hub.loop.Reset(pinging, pingPause)
			}
		})
	})
	c.isAttaching = true
	c.hub.metadata.DoIf(cmd, wanted, func(r meta.Result, err error) {
		c.isAttaching = false
		pinging.Stop()
		defer c.Resume()
		switch {
		case limit != nil && r.Attachment == nil:
			c.fail(limit)
		case errors.Is(err, meta.ErrWithdrawn): // The wire is about to end it. What it has published still goes ahead.
		case err != nil:
			c.fail(fromMetadata(err))
		default:
			c.attachedAt = c.hub.loop.Now()
			begin := func() {
				c.session.begin(r.Queue, r.Attachment, func(isPresent bool) { c.accept(isPresent, cmd.Will != nil) })
			}
			if limit != nil {
				c.succeedAll(r.Attachment.Earlier, func() { c.admitAgain(admitTriesMax, begin) })
			} else {
				c.succeedAll(r.Attachment.Earlier, begin)
			}
		}
	})
}

// succeedAll calls then unless the connection ends first.
func (c *Conn) succeedAll(earlier []meta.Predecessor, then func()) {
	awaited := 1 + len(earlier)
	succeeded := func() {
		if awaited--; awaited == 0 && c.state == connecting {
			then()
		}
	}
	for _, p := range earlier {
		if p.WillKey != "" {
			c.unsentWills = append(c.unsentWills, p.WillKey)
		}
		c.follow(p, succeeded)
	}
	succeeded()
}

// follow calls succeeded once the predecessor's will can no longer replace a retained message, and goes on asking until it has been sent.
func (c *Conn) follow(p meta.Predecessor, succeeded func()) {
	c.hub.succeed(p, func(f fate) {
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
			pause := min(max((c.hub.loop.Now()-c.attachedAt)/10, willPauseMin), willPauseMax)
			c.hub.loop.After(pause, func() { c.follow(p, next) })
		}
		if !f.IsUnretained {
			succeeded()
		}
	})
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
			c.isBusy = false
			then()
		case tries > 1:
			c.hub.loop.After(admitPause, func() {
				if c.state == connecting {
					c.admitAgain(tries-1, then)
				}
			})
		default:
			c.fail(err)
		}
	})
}

func (c *Conn) accept(isSessionPresent, hasWill bool) {
	if c.state != connecting {
		return
	}
	c.state, c.sendsWill = open, hasWill && !c.hasDisconnected
	c.Accept(isSessionPresent)
	c.hub.loop.Defer(func() {
		c.releaseHeld()
		c.Resume()
	})
}
