package web

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/net/strangers"
)

const (
	// strangersMax bounds the connections on which no user's request is running.
	strangersMax = 512
	// A stranger's request whose headers are small waits for its turn and its verdict in a larger room, which has
	// a place for each waitingShareBytes of the memory limit. Otherwise wrong passwords would take every place.
	// A TLS handshake waits there for its turn too.
	smallHeaderBytes  = 4 << 10
	waitingShareBytes = 512 << 10
	waitingMax        = 4096
	// headerBytesMax leaves room for the cookies of a proxy that signs users on.
	headerBytesMax = 24 << 10
	// transferLimit leaves time for the largest import or export of definitions.
	transferLimit = 2 * time.Minute
)

// NewServer returns a server on which strangers can hold little memory and few descriptors, and
// cannot keep probes out. A connection is a stranger's except while a Gate is serving a user on it.
// Its two rooms have at most placesMax places together.
func NewServer(handler http.Handler, memoryBytes int64, placesMax int) *http.Server {
	idlePlaces := min(strangersMax, placesMax/2)
	room := strangers.NewRoom(idlePlaces)
	waiting := strangers.NewRoom(int(min(max(memoryBytes/waitingShareBytes, strangersMax), waitingMax, int64(placesMax-idlePlaces))))
	var visitors sync.Map // by net.Conn
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			v := visitorOf(r)
			if hasSmallHeaders(r) {
				v.moveTo(waiting)
				defer v.moveTo(room)
			}
			v.ticket.Pace(r.Context(), strangers.Plain)
			strangers.Allow(v.conn, requestRationBytes)
			handler.ServeHTTP(w, r)
		}),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			ctx, cancel := context.WithCancel(ctx)
			v := &visitor{room: room, conn: c, cancel: cancel}
			v.enter()
			strangers.AroundWaits(c, func() func() {
				v.moveTo(waiting)
				return func() { v.moveTo(room) }
			})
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

// hasSmallHeaders goes by what they take in memory.
func hasSmallHeaders(r *http.Request) bool {
	const entryBytes = 64
	size := len(r.Method) + 2*len(r.RequestURI) + len(r.Host) + entryBytes*len(r.Trailer)
	for key, values := range r.Header {
		for _, value := range values {
			size += entryBytes + len(key) + len(value)
		}
	}
	return size <= smallHeaderBytes
}

// requestRationBytes is what TLS may read between two requests of a stranger.
const requestRationBytes = strangers.RationBytes + headerBytesMax

// visitor is one connection. Only its own goroutine uses its room and its ticket, once that has started.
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

func (v *visitor) moveTo(room *strangers.Room) {
	v.ticket.Leave()
	v.room = room
	v.enter()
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
