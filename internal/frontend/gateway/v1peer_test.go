package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	amqp091 "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/server/node"
)

// patience bounds waits for what must happen. It is no speed target.
const patience = 30 * time.Second

const messageBytesMax = 2 << 20

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func same[T any](t *testing.T, got, want T) {
	if t.Helper(); !cmp.Equal(got, want) {
		t.Fatalf("(-want +got)\n%.2000s", cmp.Diff(want, got))
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// server is a whole node in the test's process, since the tests of AMQP 1.0 need a real broker.
type server struct{ amqp, http string }

func startServer(t *testing.T) server { return startServerWith(t, 4<<30) }

func startServerWith(t *testing.T, memoryBytes int64) server {
	var addrs [3]string
	var reserved []net.Listener
	for i := range addrs {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		addrs[i], reserved = l.Addr().String(), append(reserved, l)
	}
	for _, l := range reserved {
		l.Close()
	}
	secret := []byte("a secret that is long enough for a test")
	cfg := node.Config{
		Name: "n1", Rack: "r1", DataDir: t.TempDir(), MarkDir: t.TempDir(), AnchorDir: t.TempDir(), Cells: 1,
		Peer: addrs[0], Advertise: addrs[0], AMQP: addrs[1], HTTP: addrs[2], MemoryBytes: memoryBytes, MessageBytes: messageBytesMax,
		Log: slog.New(slog.DiscardHandler), ReadSecrets: func() (node.Secrets, error) { return node.Secrets{Own: secret}, nil },
	}
	ctx, stop := context.WithCancel(context.Background())
	ended, end := context.WithCancelCause(context.Background())
	go func() { end(node.Serve(ctx, cfg)) }()
	t.Cleanup(func() {
		stop()
		eventually(t, "the node stops", func() bool { return ended.Err() != nil })
	})
	s := server{cfg.AMQP, cfg.HTTP}
	eventually(t, "a client connects", func() bool {
		check(t, context.Cause(ended))
		if _, err := node.Init(ctx, cfg.Peer, secret, "admin", "a-password"); err != nil {
			return false
		}
		conn, err := amqp091.Dial("amqp://admin:a-password@" + s.amqp)
		return err == nil && conn.Close() == nil
	})
	return s
}

func (s server) ask(t *testing.T, method, path, body string) string {
	t.Helper()
	request, err := http.NewRequest(method, "http://admin:a-password@"+s.http+path, strings.NewReader(body))
	check(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Client{Timeout: patience}).Do(request)
	check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if check(t, err); response.StatusCode >= 300 {
		t.Fatalf("%s %s: %s %s", method, path, response.Status, text)
	}
	return string(text)
}

func (s server) awaitNoMemoryHeld(t *testing.T) {
	t.Helper()
	none := regexp.MustCompile(`(?m)^drover_memory_incoming_bytes\S* 0$`)
	eventually(t, "all incoming memory is given back", func() bool { return none.MatchString(s.ask(t, "GET", "/metrics", "")) })
}

// peer is a client of AMQP 1.0 that sends whatever it is told to, on channel 0. It has a queue of its own.
type peer struct {
	net.Conn
	t      *testing.T
	user   string
	queue  string // its address
	unread []byte
	// These count transfers: the messages that it has sent, and the frames that it has read.
	sent, frames uint32
	window       uint32
}

func (s server) dial(t *testing.T) *peer {
	sock, err := net.Dial("tcp", s.amqp)
	check(t, err)
	t.Cleanup(func() { sock.Close() })
	return &peer{Conn: sock, t: t, user: "admin", queue: amqp1.QueueAddress(t.Name()), window: math.MaxInt32}
}

func (p *peer) logIn(password string) uint8 {
	p.greet(amqp1.SASLGreeting, amqp1.SASLGreeting)
	p.send(&amqp1.SASLInit{Mechanism: "PLAIN", InitialResponse: []byte("\x00" + p.user + "\x00" + password)})
	next[*amqp1.SASLMechanisms](p)
	return next[*amqp1.SASLOutcome](p).Code
}

func (p *peer) open(open amqp1.Open) *peer {
	same(p.t, p.logIn("a-password"), amqp1.SASLOK)
	p.greet(amqp1.Greeting, amqp1.Greeting)
	p.send(&open)
	next[*amqp1.Open](p)
	return p
}

func (p *peer) begin() *peer {
	p.sent, p.frames = 0, 0
	p.send(&amqp1.Begin{IncomingWindow: p.window, OutgoingWindow: math.MaxInt32, HandleMax: 100})
	next[*amqp1.Begin](p)
	return p
}

// connect returns a peer that has a session, and takes only the smallest frames.
func (s server) connect(t *testing.T) *peer {
	return s.dial(t).open(amqp1.Open{ContainerID: t.Name(), MaxFrameSize: amqp1.FrameBytesMin, ChannelMax: 9}).begin()
}

func (s server) queuePath(t *testing.T) string { return "/api/queues/%2F/" + amqp1.Escape(t.Name()) }

// The handles that most tests use.
const (
	sending   = 1
	receiving = 2
)

// fill declares the test's queue, and returns a peer that has sent it some messages on the link sending.
func (s server) fill(t *testing.T, arguments string, bodies ...string) *peer {
	s.ask(t, "PUT", s.queuePath(t), `{"durable": true, "arguments": {`+arguments+`}}`)
	p := s.connect(t)
	p.attachSender(sending, p.queue)
	for _, body := range bodies {
		same(t, p.publish(sending, data(body)).Code, amqp1.Accepted)
	}
	return p
}

func (p *peer) write(b []byte) {
	p.t.Helper()
	check(p.t, p.SetWriteDeadline(time.Now().Add(patience)))
	_, err := p.Write(b)
	check(p.t, err)
}

func (p *peer) send(frames ...amqp1.Performative) {
	var b []byte
	for _, f := range frames {
		b = f.Append(b, 0)
	}
	p.write(b)
}

func (p *peer) take(n int) (taken []byte) {
	p.t.Helper()
	p.await(n)
	taken, p.unread = p.unread[:n], p.unread[n:]
	return taken
}

func (p *peer) await(n int) {
	p.t.Helper()
	check(p.t, p.SetReadDeadline(time.Now().Add(patience)))
	for len(p.unread) < n {
		more := make([]byte, 16<<10)
		got, err := p.Read(more)
		check(p.t, err)
		p.unread = append(p.unread, more[:got]...)
	}
}

func (p *peer) greet(greeting, answer string) {
	p.write([]byte(greeting))
	same(p.t, string(p.take(len(answer))), answer)
}

// frame returns no performative for a heartbeat.
func (p *peer) frame() (amqp1.Performative, []byte) {
	p.t.Helper()
	f, size, malformed := amqp1.CutFrame(p.unread, amqp1.FrameBytesMin)
	if same(p.t, malformed, nil); size > len(p.unread) {
		p.await(size)
		return p.frame()
	}
	if p.take(size); len(f.Body) == 0 {
		return nil, nil
	}
	performative, payload, malformed := amqp1.Decode(f.Body)
	if same(p.t, malformed, nil); f.Code() == amqp1.CodeTransfer {
		p.frames++
	}
	return performative, payload
}

func nextWithPayload[P amqp1.Performative](p *peer) (P, []byte) {
	p.t.Helper()
	for {
		if performative, payload := p.frame(); performative != nil {
			got, ok := performative.(P)
			if !ok {
				p.t.Fatalf("expected %T, got %T %+v", got, performative, performative)
			}
			return got, payload
		}
	}
}

func next[P amqp1.Performative](p *peer) P {
	p.t.Helper()
	got, _ := nextWithPayload[P](p)
	return got
}

func toTarget(handle uint32, target amqp1.Target) *amqp1.Attach {
	return &amqp1.Attach{Name: "out", Handle: handle, Role: amqp1.Sender, SenderSettleMode: amqp1.SendMixed, Target: &target, InitialDeliveryCount: amqp1.Some[uint32](0)}
}

func fromSource(handle uint32, source amqp1.Source) *amqp1.Attach {
	return &amqp1.Attach{Name: "in", Handle: handle, Role: amqp1.Receiver, Source: &source}
}

func at(address string) amqp1.Terminus { return amqp1.Terminus{Address: address} }

func (p *peer) attachSender(handle uint32, address string) {
	p.t.Helper()
	p.send(toTarget(handle, amqp1.Target{Terminus: at(address)}))
	next[*amqp1.Attach](p)
	next[*amqp1.Flow](p)
}

func (p *peer) attachReceiver(settleMode uint8) *peer {
	p.t.Helper()
	attach := fromSource(receiving, amqp1.Source{Terminus: at(p.queue)})
	attach.SenderSettleMode = settleMode
	p.send(attach)
	same(p.t, next[*amqp1.Attach](p).Source.Address, p.queue)
	return p
}

func (p *peer) detach(handle uint32) {
	p.t.Helper()
	p.send(&amqp1.Detach{Handle: handle, Closed: true})
	same(p.t, next[*amqp1.Detach](p), &amqp1.Detach{Handle: handle, Closed: true})
}

func (p *peer) expectDetach(condition amqp1.Symbol) {
	p.t.Helper()
	detach := next[*amqp1.Detach](p)
	same(p.t, detach.Error.Condition, condition)
	p.send(&amqp1.Detach{Handle: detach.Handle, Closed: true})
}

func data(body string) []byte { return amqp1.AppendBinary([]byte{0, 0x53, byte(amqp1.CodeData)}, body) }

// transfer sends a message in frames of 100,000 bytes. The last frame has the flags of t.
func (p *peer) transfer(t amqp1.Transfer, payload []byte) {
	t.DeliveryID, t.DeliveryTag = amqp1.Some(p.sent), []byte("tag")
	parts, lastHasMore := slices.Collect(slices.Chunk(payload, 100_000)), t.More
	if !lastHasMore {
		p.sent++
	}
	for i, part := range parts {
		t.More = lastHasMore || i < len(parts)-1
		p.write(append(t.AppendStart(nil, 0, len(part)), part...))
	}
}

func (p *peer) publish(handle uint32, payload []byte) amqp1.State {
	p.t.Helper()
	p.transfer(amqp1.Transfer{Handle: handle}, payload)
	d := next[*amqp1.Disposition](p)
	same(p.t, []any{d.First, d.Last, d.Settled}, []any{p.sent - 1, p.sent - 1, true})
	return d.State
}

func (p *peer) sessionFlow() *amqp1.Flow {
	return &amqp1.Flow{NextIncomingID: amqp1.Some(p.frames), IncomingWindow: p.window}
}

// credit is a flow for the link receiving, which has had so many deliveries.
func (p *peer) credit(deliveryCount, credit uint32, drain bool) *amqp1.Flow {
	f := p.sessionFlow()
	f.Handle, f.DeliveryCount, f.LinkCredit, f.Drain = amqp1.Some[uint32](receiving), amqp1.Some(deliveryCount), amqp1.Some(credit), drain
	return f
}

// expectNothing requires that the server has nothing to say before it answers an echo.
func (p *peer) expectNothing() {
	p.t.Helper()
	f := p.sessionFlow()
	f.Echo = true
	p.send(f)
	same(p.t, next[*amqp1.Flow](p).Handle.Set, false)
}

// receive returns a message's body, followed by its delivery count if it is flagged.
func (p *peer) receive() string {
	p.t.Helper()
	var payload []byte
	for more := true; more; {
		t, part := nextWithPayload[*amqp1.Transfer](p)
		payload, more = append(payload, part...), t.More
	}
	return p.describe(payload)
}

func (p *peer) describe(payload []byte) string {
	var s amqp1.Sections
	same(p.t, s.Parse(bytes.Clone(payload)), nil)
	if s.FirstAcquirer {
		return string(s.AppendBody(nil))
	}
	return fmt.Sprintf("%s*%d", s.AppendBody(nil), s.DeliveryCount)
}

func (p *peer) expectMessages(want ...string) {
	p.t.Helper()
	for _, body := range want {
		same(p.t, p.receive(), body)
	}
}

// expectQueue drains the queue through a new link.
func (p *peer) expectQueue(want ...string) {
	p.t.Helper()
	p.attachReceiver(amqp1.SendSettled).send(p.credit(0, 1000, true))
	p.expectMessages(want...)
	same(p.t, next[*amqp1.Flow](p).DeliveryCount.Value, 1000)
	p.detach(receiving)
}

func settle(first, last uint32, state amqp1.State) *amqp1.Disposition {
	return &amqp1.Disposition{Role: amqp1.Receiver, First: first, Last: last, Settled: true, State: state}
}

var accepted = amqp1.State{Code: amqp1.Accepted}
