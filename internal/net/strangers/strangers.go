// Package strangers bounds what connections that have not logged in can cost.
//
// A plain limit on their number would let one client take every place, and shut out
// everybody else, probes included. So a Room always lets a newcomer in, and makes space
// by closing the oldest connection of the origin that has the most. It also paces each
// origin, so that its handshakes and requests cannot take all of the processors.
//
// All is safe for concurrent use.
package strangers

import (
	"container/list"
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// One origin may be a load balancer, through which thousands of clients reconnect at once.
const (
	originPerSecond = 4000
	originBurst     = 2000
)

// Cost is what something takes of an origin's pace.
type Cost int

// The costs.
const (
	Plain  Cost = 1 // a request, or a handshake without TLS
	Secure Cost = 4 // a handshake with TLS
)

// Origin names where a connection from host:port comes from: its IPv4 address, or its
// IPv6 /64, since one machine can have all the addresses in that.
func Origin(hostPort string) string {
	from, err := netip.ParseAddrPort(hostPort)
	if err != nil {
		return hostPort
	}
	addr := from.Addr().Unmap()
	if addr.Is4() || addr.IsLoopback() {
		return addr.String()
	}
	return netip.PrefixFrom(addr.WithZone(""), 64).Masked().String()
}

// Room holds one port's strangers.
type Room struct {
	places int
	// freshMax is the capacity of each origin's fresh, in a Lobby.
	freshMax int

	mu      sync.Mutex
	origins map[string]*origin // those with somebody in the room
	count   int
	usable  int // of the places
	entered uint64
}

type origin struct {
	name    string
	tickets list.List // oldest first
	pace    *rate.Limiter
	fresh   chan struct{} // a token for each of its handshakes that is within its grace
}

func (o *origin) oldest() *Ticket { return o.tickets.Front().Value.(*Ticket) }

// Ticket is one connection's place.
type Ticket struct {
	room    *Room
	origin  *origin
	number  uint64
	hangUp  func()
	evicted chan struct{} // closed after hangUp
	place   *list.Element // nil once it has left
}

// NewRoom returns a room with so many places.
func NewRoom(places int) *Room {
	return &Room{places: places, usable: places, origins: map[string]*origin{}}
}

// Confine lets the room fill only so many of its places, or one. Those who are in it already leave only for newcomers.
func (r *Room) Confine(places int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.usable = min(max(places, 1), r.places)
}

// Enter gives a connection from host:port a place. If it loses that, hangUp is called.
func (r *Room) Enter(hostPort string, hangUp func()) *Ticket {
	t, evicted := r.enter(Origin(hostPort), hangUp)
	if evicted != nil {
		evicted.hangUp()
		close(evicted.evicted)
	}
	return t
}

func (r *Room) enter(name string, hangUp func()) (t, evicted *Ticket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	o := r.origins[name]
	if o == nil {
		o = &origin{name: name, pace: rate.NewLimiter(originPerSecond, originBurst), fresh: make(chan struct{}, r.freshMax)}
		r.origins[name] = o
	}
	r.count++
	r.entered++
	t = &Ticket{room: r, origin: o, number: r.entered, hangUp: hangUp, evicted: make(chan struct{})}
	t.place = o.tickets.PushBack(t)
	if r.count > r.usable {
		evicted = r.busiest().oldest()
		r.remove(evicted)
	}
	return t, evicted
}

// busiest returns the origin with the most connections, and of those the one with the oldest.
func (r *Room) busiest() (busiest *origin) {
	for _, o := range r.origins {
		if busiest == nil || o.tickets.Len() > busiest.tickets.Len() ||
			o.tickets.Len() == busiest.tickets.Len() && o.oldest().number < busiest.oldest().number {
			busiest = o
		}
	}
	return busiest
}

func (r *Room) remove(t *Ticket) {
	if t.place == nil {
		return
	}
	t.origin.tickets.Remove(t.place)
	t.place = nil
	r.count--
	if t.origin.tickets.Len() == 0 {
		delete(r.origins, t.origin.name)
	}
}

// Leave gives up the place, because the connection has logged in or ended. It may be repeated.
func (t *Ticket) Leave() {
	t.room.mu.Lock()
	defer t.room.mu.Unlock()
	t.room.remove(t)
}

// Pace waits until the origin may have another handshake or request, until ctx ends, or until the
// connection loses its place. In the last two cases whatever the caller does next will fail.
func (t *Ticket) Pace(ctx context.Context, cost Cost) {
	turn := t.origin.pace.ReserveN(time.Now(), int(cost))
	if turn.Delay() == 0 {
		return
	}
	select {
	case <-time.After(turn.Delay()):
		return
	case <-ctx.Done():
	case <-t.evicted:
	}
	turn.Cancel()
}
