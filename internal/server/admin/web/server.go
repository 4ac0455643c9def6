package web

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/strangers"
)

const (
	// strangersMax bounds the connections on which no user's request is running.
	strangersMax = 512
	// headerBytesMax leaves room for the cookies of a proxy that signs users on.
	headerBytesMax = 24 << 10
	// transferLimit leaves time for the largest import or export of definitions.
	transferLimit = 2 * time.Minute
)

// NewServer returns a server on which strangers can hold little memory and few descriptors, and
// cannot keep probes out. A connection is a stranger's except while a Gate is serving a user on it.
func NewServer(handler http.Handler) *http.Server {
	room := strangers.NewRoom(strangersMax)
	var visitors sync.Map // by net.Conn
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			v := visitorOf(r)
			v.ticket.Pace(r.Context())
			strangers.Allow(v.conn, requestRationBytes)
			handler.ServeHTTP(w, r)
		}),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			ctx, cancel := context.WithCancel(ctx)
			v := &visitor{room: room, conn: c, cancel: cancel}
			v.enter()
			visitors.Store(c, v)
			return context.WithValue(ctx, visitorKey{}, v)
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateClosed || state == http.StateHijacked {
				if v, ok := visitors.LoadAndDelete(c); ok {
					v.(*visitor).ticket.Leave()
					v.(*visitor).cancel()
				}
			}
		},
		MaxHeaderBytes:    headerBytesMax,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: transferLimit, IdleTimeout: transferLimit,
	}
}

// requestRationBytes is what TLS may read between two requests of a stranger.
const requestRationBytes = strangers.RationBytes + headerBytesMax

// visitor is one connection. Only its own goroutine uses it, once that has started.
// A request that did not come through NewServer has a nil one, which does nothing.
type visitor struct {
	room   *strangers.Room
	conn   net.Conn
	cancel context.CancelFunc // ends whatever its request waits for
	ticket *strangers.Ticket
}

type visitorKey struct{}

func visitorOf(r *http.Request) *visitor {
	v, _ := r.Context().Value(visitorKey{}).(*visitor)
	return v
}

func (v *visitor) enter() {
	v.ticket = v.room.Enter(v.conn.RemoteAddr().String(), func() {
		v.cancel()
		strangers.HangUp(v.conn)
	})
}

// asUser runs f with the connection safe from eviction.
func (v *visitor) asUser(f func()) {
	if v != nil {
		v.ticket.Leave()
		strangers.Allow(v.conn, strangers.Unrationed)
		defer strangers.Allow(v.conn, requestRationBytes)
		defer v.enter()
	}
	f()
}

// Turns bounds the requests of users that run at once. No user gets more than half.
// Administrators have turns of their own, or two users who never finish a request
// could keep out the one who would delete them.
type Turns struct {
	others, administrators chan struct{}

	mu     sync.Mutex
	byUser map[string]chan struct{} // only users who have logged in get here
}

// NewTurns allows so many requests at once, and as many again of administrators.
func NewTurns(n int) *Turns {
	return &Turns{others: make(chan struct{}, n), administrators: make(chan struct{}, n), byUser: map[string]chan struct{}{}}
}

// take waits for a turn, and reports false if ctx ends first.
func (t *Turns) take(ctx context.Context, user meta.User) (giveBack func(), ok bool) {
	all := t.others
	if auth.RoleOf(user.Tags) == auth.Administrator {
		all = t.administrators
	}
	t.mu.Lock()
	own := t.byUser[user.Name]
	if own == nil {
		own = make(chan struct{}, cap(all)/2)
		t.byUser[user.Name] = own
	}
	t.mu.Unlock()
	select {
	case own <- struct{}{}:
	case <-ctx.Done():
		return nil, false
	}
	select {
	case all <- struct{}{}:
		return func() { <-all; <-own }, true
	case <-ctx.Done():
		<-own
		return nil, false
	}
}
