package strangers

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

const (
	// lobbyShare is how many connections may wait for each that may shake hands. One
	// that waits has read nothing, and costs about a tenth as much.
	lobbyShare = 4
	// HandshakeGrace is how long a handshake is usually safe from the newcomers of its own origin.
	HandshakeGrace = time.Second
)

// A Lobby is a Room in which a crowd from one origin waits its turn. In a plain Room it would push
// out its own first members, as happens when many clients reconnect through a load balancer.
type Lobby struct {
	*Room      // has every stranger
	handshakes *Room
	grace      time.Duration
}

// NewLobby has places for so many handshakes, and for up to placesMax strangers in all.
func NewLobby(handshakes, placesMax int, grace time.Duration) *Lobby {
	l := &Lobby{NewRoom(min(lobbyShare*handshakes, placesMax)), NewRoom(min(handshakes, placesMax)), grace}
	l.freshMax = l.handshakes.places
	return l
}

// Handshake calls f in the turn of a connection that has entered, unless ctx ends first. Then the connection leaves.
// Once it holds little again, f may call stepAside. That ends its turn, and it keeps only its place in the lobby.
func (l *Lobby) Handshake(ctx context.Context, t *Ticket, c net.Conn, f func(stepAside func()) error) error {
	defer t.Leave()
	cost := Plain
	if _, secure := c.(*tls.Conn); secure {
		cost = Secure
	}
	t.Pace(ctx, cost)
	select {
	case t.origin.fresh <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	release := func() { <-t.origin.fresh }
	aging := time.AfterFunc(l.grace, release)
	AroundWaits(c, func() func() { return l.pause(aging) }) // A wait for the processors is not the client's fault.
	place := l.handshakes.Enter(t.origin.name, t.hangUp)
	stepAside := func() {
		place.Leave()
		if aging.Stop() {
			release()
		}
	}
	defer stepAside()
	return f(stepAside)
}

// pause stops a handshake's aging, unless its grace is over. Resume starts the grace afresh.
func (l *Lobby) pause(aging *time.Timer) (resume func()) {
	if !aging.Stop() {
		return func() {}
	}
	return func() { aging.Reset(l.grace) }
}
