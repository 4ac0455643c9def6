package gateway

import (
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/net/socket"
)

const (
	// blindPing is how long a client gets to reset the connection, where the kernel does not say what it has received.
	blindPing = time.Second
	// pingSettle is how long an answer must stand.
	pingSettle = 20 * time.Millisecond
	// staleAfter is how long a consume or a get may wait in a backlog without needing a ping.
	staleAfter = time.Second
	// sendingWaitMax is how long a client that closes a channel, and does not read, can keep its messages from others.
	sendingWaitMax = writeTimeout
)

var pingPauses = backoff.Policy{First: 5 * time.Millisecond, Most: 250 * time.Millisecond}

// A pinger finds out whether a client is still connected. It belongs to the loop.
//
// AMQP has no question that every client answers, and a frame from the client proves nothing, since it
// may have been on its way for long. So the pinger sends a heartbeat, which clients ignore, and waits
// for TCP's acknowledgement. A machine on which the socket has been closed sends a reset instead.
//
// A client that has turned heartbeats off may not expect one. It gets TCP's keepalive probe instead.
type pinger struct {
	conn *conn
	// asking wait for the ping that is on its way, and next came after it.
	asking, next []func()

	sentAt      time.Duration
	before      socket.Progress
	looks       int
	stopProbing func() // set for a keepalive probe
	// heard says that the last look found an answer. The client's close may follow that at once, so it takes two.
	heard bool
}

func (p *pinger) ping(answered func()) {
	if p.next = append(p.next, answered); len(p.asking) == 0 {
		p.send()
	}
}

func (p *pinger) send() {
	c := p.conn
	*p = pinger{conn: c, asking: p.next, sentAt: c.loop.Now()}
	p.before, _ = socket.ProgressOf(c.sock)
	if c.terms.heartbeat > 0 || c.probe.onTheirWay > 0 { // A closed socket that has more to send would answer a keepalive: see provokeReset.
		c.push(output{kind: outHeartbeat})
	} else {
		p.stopProbing = socket.HastenKeepAlive(c.sock)
	}
	c.loop.After(pingPauses.First, p.look)
}

func (p *pinger) look() {
	c := p.conn
	if c.state >= connFailed || c.ctx.Err() != nil {
		return
	}
	heardBefore := p.heard
	switch p.heard = p.isAnswered(); {
	case !p.heard:
		p.looks++
		c.loop.After(pingPauses.Pause(p.looks), p.look)
	case !heardBefore:
		c.loop.After(pingSettle, p.look)
	default:
		p.finish()
	}
}

func (p *pinger) isAnswered() bool {
	now, known := socket.ProgressOf(p.conn.sock)
	switch {
	case !known:
		return p.conn.loop.Now()-p.sentAt >= blindPing
	case p.stopProbing != nil:
		return now.Open && now.Packets != p.before.Packets
	}
	return now.Open && now.AcknowledgedBytes > p.before.WrittenBytes
}

func (p *pinger) finish() {
	if p.stopProbing != nil {
		p.stopProbing()
	}
	for _, answered := range p.asking {
		answered()
	}
	if p.asking = nil; len(p.next) > 0 {
		p.send()
	}
}

// provokeReset finds out whether a client has died whose reader has long been waiting. The end of its stream is then behind what it
// has sent, and its kernel still answers keepalive probes. Only data makes that reset the connection, which fails the next write.
// So it gets a heartbeat even if it has turned them off. Any goroutine may call this.
func (c *conn) provokeReset() {
	c.loop.Post(func() { c.push(output{kind: outHeartbeat}) })
}

// afterSending calls done once the kernel has sent all that it has been given so far, or has given up.
// That is at once, unless the client is slow to take it.
func (c *conn) afterSending(done func()) {
	progress, _ := socket.ProgressOf(c.sock)
	writtenBytes, giveUp, looks := progress.WrittenBytes, c.loop.Now()+sendingWaitMax, 0
	var look func()
	look = func() {
		if !progress.Open || progress.SentBytes >= writtenBytes || c.loop.Now() >= giveUp {
			done()
			return
		}
		c.loop.After(pingPauses.Pause(looks), func() {
			progress, _ = socket.ProgressOf(c.sock)
			looks++
			look()
		})
	}
	look()
}
