package device

import (
	"errors"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	// While a claim to a client ID is slow, its client is pinged. If that goes unheard, its close may have been lost in the same cut.
	pingPause  = 500 * time.Millisecond
	unheardMax = 3 * time.Second
)

var errUnheard = errors.New("the client has been out of reach while its CONNECT waited for the metadata")

// A claim gets a connection its client ID. It has the holder finish first, and takes the ID only from one whose node does not answer.
type claim struct {
	conn *Conn
	cmd  meta.AttachDevice
	// limit is the one that the connection has met, if it has.
	limit *amqp.Error
	// isPosthumous says that the client has left, and so may have a later connection by now.
	isPosthumous bool
	heardAt      time.Duration
	pinging      *loop.Timer // nil once the claim has ended
	// silent is the holder whose node has not answered.
	silent meta.Owner
}

func (cl *claim) begin() {
	l := cl.conn.hub.loop
	cl.heardAt = l.Now()
	cl.pinging = l.After(pingPause, func() {
		cl.conn.Ping(func() {
			if cl.heardAt = l.Now(); cl.pinging != nil {
				l.Reset(cl.pinging, pingPause)
			}
		})
	})
	cl.ask()
}

// claimPosthumously is for a client that has sent its DISCONNECT and closed without waiting for the CONNACK.
// It reports false if such a claim has been tried, or could undo what a later connection has done.
func (c *Conn) claimPosthumously() (hasBegun bool) {
	cmd := c.withdrawnClaim
	if c.withdrawnClaim = nil; cmd == nil || !c.hasDisconnected || !c.isYoung() {
		return false
	}
	cmd.Will, cmd.RetainsWill, cmd.Discards, c.isBusy = nil, false, false, true
	(&claim{conn: c, cmd: *cmd, isPosthumous: true}).ask()
	return true
}

func (c *Conn) isYoung() bool { return c.hub.loop.Now()-c.begunAt <= unheardMax }

// checkWanted keeps a client that may be elsewhere by now from being ousted there.
func (cl *claim) checkWanted() error {
	switch c := cl.conn; {
	case cl.isPosthumous && c.state < aborted && c.isYoung():
	case cl.isPosthumous || c.state != connecting || c.Wire.HasGone():
		return meta.ErrWithdrawn
	case c.hub.loop.Now()-cl.heardAt > unheardMax:
		return errUnheard
	}
	return nil
}

func (cl *claim) ask() {
	c := cl.conn
	c.isAttaching = true
	c.hub.metadata.DoIf(cl.cmd, cl.checkWanted, func(r meta.Result, err error) {
		c.isAttaching = false
		defer c.Resume()
		if found := r.Attachment; found != nil && found.Holder != nil && cl.mayOust(*found.Holder) {
			cl.awaitHolder(*found.Holder)
			return
		}
		cl.pinging.Stop()
		cl.pinging = nil
		cl.end(r, err)
	})
}

// mayOust is true of a client that has left only if the holder is known to be the earlier connection.
func (cl *claim) mayOust(holder meta.Owner) bool {
	own := cl.conn.owner
	isEarlier := holder.Run() == own.Run() && holder.Connection < own.Connection
	return cl.checkWanted() == nil && (isEarlier || !cl.isPosthumous)
}

func (cl *claim) awaitHolder(holder meta.Owner) {
	c := cl.conn
	c.awaitsHolder = true
	c.hub.askToFinish(meta.Predecessor{Owner: holder, Sender: holder.Run()}, func(_ fate, isAnswered bool) {
		if !isAnswered {
			cl.silent = holder
		}
		c.awaitsHolder, cl.cmd.Displaces, cl.cmd.OnlyReplaces = false, holder, false
		cl.ask()
	})
}

func (cl *claim) end(r meta.Result, err error) {
	c := cl.conn
	isAttached := r.Attachment != nil && r.Attachment.Holder == nil
	switch {
	case cl.limit != nil && !isAttached:
		c.fail(cl.limit)
	case isAttached && (!cl.isPosthumous || c.isYoung()):
		c.attachedAt = c.hub.loop.Now()
		c.inherit(r.Attachment.Receipts)
		c.succeedAll(r.Attachment.Earlier, cl.silent, func() { cl.open(r) })
	case cl.isPosthumous:
		c.isBusy = false
	case err == nil && errors.Is(cl.checkWanted(), errUnheard):
		c.fail(fromMetadata(errUnheard))
	case err == nil || errors.Is(err, meta.ErrWithdrawn): // The wire is about to end it. What it has published still goes ahead.
		if c.isBusy = false; cl.cmd.Yields {
			c.withdrawnClaim = &cl.cmd
		}
	case meta.KindOf(err) == meta.Refused:
		c.fail(amqp.Errorf(amqp.AccessRefused, "%w", err))
	default:
		c.fail(fromMetadata(err))
	}
}

// open follows the end of all earlier connections.
func (cl *claim) open(r meta.Result) {
	c, q := cl.conn, r.Queue
	if cl.isPosthumous && c.session.isClean && !r.Attachment.IsDiscarded {
		q = nil // It may be a later connection's.
	}
	begin := func() {
		c.session.begin(q, r.Attachment, func(isPresent bool) { c.accept(isPresent, cl.cmd.Will != nil) })
	}
	if cl.limit != nil {
		c.admitAgain(admitTriesMax, begin)
	} else {
		begin()
	}
}
