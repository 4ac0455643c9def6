package web

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/net/socket"
)

// lingerAfterHangUp is how long a request keeps its turn for work that it began before its client hung up.
// Every such piece of work ends or fails sooner.
const lingerAfterHangUp = 35 * time.Second

type (
	wantedKey struct{}
	clientKey struct{} // holds the context that ends at the hang-up
)

// Wanted returns why no more work may be started for a request: its client has gone, or its user
// has lost the right to it. It does not block, and any goroutine may call it.
func Wanted(ctx context.Context) error {
	if check, ok := ctx.Value(wantedKey{}).(func() error); ok {
		return check()
	}
	return nil
}

// While returns a request that is Wanted only as long as check returns nil too.
func While(r *http.Request, check func() error) *http.Request {
	outer := r.Context()
	return r.WithContext(context.WithValue(outer, wantedKey{}, func() error { return cmp.Or(Wanted(outer), check()) }))
}

// Regardless returns a context for work that must follow what a request has done, whatever becomes of its client.
func Regardless(ctx context.Context) context.Context {
	ctx = context.WithValue(context.WithoutCancel(ctx), clientKey{}, context.Background())
	return context.WithValue(ctx, wantedKey{}, func() error { return nil })
}

// OnHangUp calls f, on a goroutine of its own, when the client of a request that has passed a Gate hangs up.
func OnHangUp(ctx context.Context, f func()) (stop func() bool) {
	client, _ := ctx.Value(clientKey{}).(context.Context)
	return context.AfterFunc(cmp.Or(client, context.Background()), f)
}

// lingering returns a request that stops being Wanted when its client hangs up, but whose context ends only later.
// Its handler therefore waits for the work that is under way, which would otherwise escape the bound on requests.
func lingering(r *http.Request) (_ *http.Request, release func()) {
	client := r.Context()
	ctx, cancel := context.WithCancel(context.WithValue(context.WithoutCancel(client), clientKey{}, client))
	stop := context.AfterFunc(client, func() {
		select {
		case <-time.After(lingerAfterHangUp):
			cancel()
		case <-ctx.Done():
		}
	})
	// The server watches for a hang-up only once the body has been read, and after a pause that watch can be overtaken.
	visitor := visitorOf(r)
	hasGone := func() error {
		if visitor != nil && socket.HasHungUp(visitor.conn) {
			visitor.cancel()
		}
		return client.Err()
	}
	return While(r.WithContext(ctx), hasGone), func() {
		stop()
		cancel()
	}
}

// receiptPatience is how long a client's machine may acknowledge nothing before it counts as gone.
const receiptPatience = 5 * time.Second

var receiptPauses = backoff.Policy{First: time.Millisecond, Most: 50 * time.Millisecond}

// AwaitReceipt reports whether the client's machine acknowledges all that has been flushed to it. One that has closed
// the socket sends a reset instead. It is true where the kernel does not tell.
func AwaitReceipt(r *http.Request) bool {
	v := visitorOf(r)
	if v == nil {
		return true
	}
	last, _ := socket.ProgressOf(v.conn)
	for looks, heardAt := 0, time.Now(); last.AcknowledgedBytes < last.WrittenBytes; looks++ {
		if !last.Open || time.Since(heardAt) > receiptPatience {
			return false
		}
		time.Sleep(receiptPauses.Pause(looks))
		now, _ := socket.ProgressOf(v.conn)
		if now.WrittenBytes == 0 { // This node has closed the socket.
			return false
		}
		if now.AcknowledgedBytes > last.AcknowledgedBytes {
			heardAt = time.Now()
		}
		last = now
	}
	return true
}

// checkedBody runs a check after each read, since the client decides how long a body takes to arrive.
type checkedBody struct {
	io.ReadCloser
	check func() error
}

func (b checkedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if refusal := b.check(); refusal != nil {
		return 0, refusal
	}
	return n, err
}
