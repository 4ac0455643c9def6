package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	amqp091 "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/socket"
)

// patience bounds waits for what must happen. It is no speed target.
const patience = 20 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func same(t testing.TB, got, want any) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatalf("(-want +got)\n%s", diff)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %s", what)
		}
	}
}

// rig is a server on a real loop and a real socket, before a fake broker.
type rig struct {
	*Server
	t      testing.TB
	broker *fakeBroker
	addr   string
	users  *atomic.Pointer[meta.Cluster]
}

// newRig's server knows the users guest and ann, both with the password "secret".
// A Cluster in the options is only told of each lookup.
// When the test ends, it must have given back all that it held.
func newRig(t testing.TB, o Options) *rig {
	l := loop.NewReal()
	ctx, stop := context.WithCancel(context.Background())
	o.Poller = must(socket.NewPoller(l.Gather))
	l.UseAlarm(o.Poller.Alarm)
	go func() {
		l.Run(ctx)
		o.Poller.Close()
	}()

	digest := sha256.Sum256([]byte("saltsecret")) // a cheap hash, as RabbitMQ makes them
	hash := must(auth.ImportHash("", base64.StdEncoding.EncodeToString(append([]byte("salt"), digest[:]...))))
	cluster := &meta.Cluster{Access: meta.ListedAccess{Users: []meta.User{{Name: "ann", PasswordHash: hash}, {Name: "guest", PasswordHash: hash}}}.Access()}
	users := new(atomic.Pointer[meta.Cluster])
	users.Store(cluster)
	onLookup := o.Cluster
	o.Loop, o.Log = l, slog.New(slog.DiscardHandler)
	o.Cluster = func() *meta.Cluster {
		if onLookup != nil {
			onLookup()
		}
		return users.Load()
	}

	r := &rig{Server: New(o), t: t, users: users, broker: &fakeBroker{consumers: map[string]func(amqp.Message){}, ready: map[string][]amqp.Message{}}}
	r.connect = r.broker.connect
	r.addr = r.listen(func(l net.Listener) net.Listener { return l })
	t.Cleanup(func() {
		defer stop()
		r.Close()
		r.awaitEmpty()
	})
	return r
}

func (r *rig) awaitEmpty() {
	eventually(r.t, "everything to be released", func() (empty bool) {
		r.onLoop(func() { r.broker.resume(); empty = r.broker.conns == 0 })
		s := r.Stats()
		return empty && len(r.all()) == 0 && s.HeldBytes == 0 && s.Connections == 0 && s.Channels == 0
	})
}

func (r *rig) listen(wrap func(net.Listener) net.Listener) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go r.Serve(wrap(l))
	return l.Addr().String()
}

func (r *rig) onLoop(f func()) {
	done := make(chan struct{})
	r.opts.Loop.Post(func() { f(); close(done) })
	<-done
}

func (r *rig) calls() (calls []string) {
	r.onLoop(func() { calls = slices.Clone(r.broker.calls) })
	return calls
}

func (r *rig) awaitCall(call string) {
	r.t.Helper()
	eventually(r.t, call, func() bool { return slices.Contains(r.calls(), call) })
}

func (r *rig) stalled() (n int) {
	r.onLoop(func() { n = len(r.broker.stalled) })
	return n
}

// dial connects with amqp091-go.
func (r *rig) dial() (*amqp091.Connection, *amqp091.Channel) {
	c := must(amqp091.Dial("amqp://ann:secret@" + r.addr))
	r.t.Cleanup(func() { c.Close() })
	return c, must(c.Channel())
}

// raw is a client that sends whatever it is told to.
type raw struct {
	net.Conn
	t          testing.TB
	in         *input
	heartbeats int
}

func (r *rig) socket(addr string) *raw {
	sock := must(net.Dial("tcp", addr))
	r.t.Cleanup(func() { sock.Close() })
	return &raw{Conn: sock, t: r.t, in: &input{sock: sock, small: make([]byte, smallBufferBytes)}}
}

func plain(user, password string) *amqp.ConnectionStartOk {
	capabilities := amqp.Table{"connection.blocked": true, "consumer_cancel_notify": true, "authentication_failure_close": true}
	return &amqp.ConnectionStartOk{ClientProperties: amqp.Table{"capabilities": capabilities}, Mechanism: "PLAIN", Response: "\x00" + user + "\x00" + password}
}

func (c *raw) greet() *raw {
	c.write([]byte(amqp.Greeting))
	next[*amqp.ConnectionStart](c)
	return c
}

// open returns a client that has logged in, and has channel 1 in confirm mode.
func (r *rig) open() *raw { return r.openTuned(&amqp.ConnectionTuneOk{}) }

func (r *rig) openTuned(tune *amqp.ConnectionTuneOk) *raw {
	c := r.socket(r.addr).greet()
	c.send(0, plain("ann", "secret"), tune, &amqp.ConnectionOpen{VirtualHost: "/"})
	c.send(1, &amqp.ChannelOpen{}, &amqp.ConfirmSelect{})
	next[*amqp.ConnectionTune](c)
	c.expect(&amqp.ConnectionOpenOk{}, &amqp.ChannelOpenOk{}, &amqp.ConfirmSelectOk{})
	return c
}

func methods(channel uint16, ms ...amqp.Method) (b []byte) {
	for _, m := range ms {
		b = amqp.AppendMethod(b, channel, m)
	}
	return b
}

func publish(channel uint16, key string, bodyBytes int) []byte {
	b := methods(channel, &amqp.BasicPublish{RoutingKey: key, Mandatory: true})
	return amqp.AppendContent(b, channel, amqp.Header{0, 0}, make([]byte, bodyBytes), frameBytesMax)
}

func (c *raw) write(parts ...[]byte) {
	c.t.Helper()
	_, err := c.Write(slices.Concat(parts...))
	check(c.t, err)
}

func (c *raw) send(channel uint16, ms ...amqp.Method) { c.write(methods(channel, ms...)) }

func (c *raw) frame(wait time.Duration) (amqp.Frame, error) {
	for {
		f, size, refusal := amqp.CutFrame(c.in.unread, frameBytesMax)
		if refusal != nil {
			return f, refusal
		}
		if size <= len(c.in.unread) {
			c.in.unread = c.in.unread[size:]
			return f, nil
		}
		if c.in.filled {
			c.in.grow()
		}
		if err := c.in.read(wait); err != nil {
			return f, err
		}
	}
}

// method returns the next method, and skips other frames.
func (c *raw) method(wait time.Duration) (amqp.Method, error) {
	for {
		f, err := c.frame(wait)
		if err != nil {
			return nil, err
		}
		if f.Type == amqp.FrameHeartbeat {
			c.heartbeats++
		} else if f.Type == amqp.FrameMethod {
			m, refusal := amqp.ParseMethod(f.Payload)
			same(c.t, refusal, (*amqp.Error)(nil))
			return m, nil
		}
	}
}

func next[M amqp.Method](c *raw) M {
	c.t.Helper()
	m, err := c.method(patience)
	got, ok := m.(M)
	if !ok {
		c.t.Fatalf("expected %T, got %#v, %v", got, m, err)
	}
	return got
}

func (c *raw) expect(ms ...amqp.Method) {
	c.t.Helper()
	for _, want := range ms {
		same(c.t, next[amqp.Method](c), want)
	}
}

func (c *raw) expectSilence() {
	c.t.Helper()
	if m, err := c.method(50 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("expected nothing, got %#v, %v", m, err)
	}
}

func (c *raw) expectEnd() {
	c.t.Helper()
	if m, err := c.method(patience); !errors.Is(err, io.EOF) {
		c.t.Fatalf("expected the end, got %#v, %v", m, err)
	}
}

func (c *raw) expectRefusal(code uint16) {
	c.t.Helper()
	if got := next[*amqp.ConnectionClose](c); got.Code != code {
		c.t.Fatalf("expected code %d, got %+v", code, got)
	}
}
