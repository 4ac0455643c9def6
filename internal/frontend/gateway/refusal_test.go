package gateway

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	amqp091 "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestHandshakeRefusals(t *testing.T) {
	r := newRig(t, Options{})
	ann, tune := plain("ann", "secret"), &amqp.ConnectionTuneOk{}
	by := func(mechanism, response string) *amqp.ConnectionStartOk {
		return &amqp.ConnectionStartOk{ClientProperties: ann.ClientProperties, Mechanism: mechanism, Response: response}
	}
	for name, c := range map[string]struct {
		input []byte
		tuned bool
		code  uint16
	}{
		"wrong password":     {methods(0, plain("ann", "guess")), false, amqp.AccessRefused},
		"unknown user":       {methods(0, plain("bob", "")), false, amqp.AccessRefused},
		"unknown mechanism":  {methods(0, by("EXTERNAL", "")), false, amqp.AccessRefused},
		"malformed PLAIN":    {methods(0, by("PLAIN", "ann")), false, amqp.AccessRefused},
		"malformed AMQPLAIN": {methods(0, by("AMQPLAIN", "ann")), false, amqp.AccessRefused},
		"skipping the login": {methods(0, &amqp.ConnectionOpen{VirtualHost: "/"}), false, amqp.CommandInvalid},
		"early channel":      {methods(1, &amqp.ChannelOpen{}), false, amqp.UnexpectedFrame},
		"large frame":        {amqp.AppendFrame(nil, amqp.FrameMethod, 0, make([]byte, 9000)), false, amqp.FrameError},
		"tiny frame_max":     {methods(0, ann, &amqp.ConnectionTuneOk{FrameMax: 8}), true, amqp.NotAllowed},
		"huge frame_max":     {methods(0, ann, &amqp.ConnectionTuneOk{FrameMax: 1 << 20}), true, amqp.NotAllowed},
		"huge channel_max":   {methods(0, ann, &amqp.ConnectionTuneOk{ChannelMax: 5000}), true, amqp.NotAllowed},
		"unknown vhost":      {methods(0, ann, tune, &amqp.ConnectionOpen{VirtualHost: "other"}), true, amqp.NotAllowed},
	} {
		t.Run(name, func(t *testing.T) {
			client := r.socket(r.addr).greet()
			client.t = t
			if client.write(c.input); c.tuned {
				next[*amqp.ConnectionTune](client)
			}
			client.expectRefusal(c.code)
		})
	}
}

func TestFailedLoginIsExplainedOnlyToClientsThatExpectIt(t *testing.T) {
	r := newRig(t, Options{})
	c := r.socket(r.addr).greet()
	c.send(0, &amqp.ConnectionStartOk{Mechanism: "PLAIN", Response: "\x00ann\x00guess"})
	c.expectEnd()
}

func TestConnectionErrorNamesThePublishThatCausedIt(t *testing.T) {
	c := newRig(t, Options{}).open()
	c.write(methods(1, &amqp.BasicPublish{Immediate: true}), contentHeader(1, 0, "\x00\x00"))
	same(t, next[*amqp.ConnectionClose](c).Cause, amqp.IDPublish)
}

func TestAMQPLAIN(t *testing.T) {
	r := newRig(t, Options{})
	c := r.socket(r.addr).greet()
	response := must(amqp.Table{"LOGIN": "ann", "PASSWORD": "secret"}.MarshalBinary())
	c.send(0, &amqp.ConnectionStartOk{Mechanism: "AMQPLAIN", Response: string(response)})
	next[*amqp.ConnectionTune](c)
}

// farListener makes its clients seem to come from another machine.
type farListener struct{ net.Listener }
type farConn struct{ net.Conn }

func (l farListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return farConn{c}, err
}

func (farConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestGuestOnlyFromLoopback(t *testing.T) {
	r := newRig(t, Options{})
	far := r.listen(func(l net.Listener) net.Listener { return farListener{l} })
	guest, ann := r.socket(far).greet(), r.socket(far).greet()
	guest.send(0, plain("guest", "secret"))
	guest.expectRefusal(amqp.AccessRefused)
	ann.send(0, plain("ann", "secret"))
	next[*amqp.ConnectionTune](ann)
}

func TestAnonymousGuestOnlyFromLoopback(t *testing.T) {
	r := newRig(t, Options{AnonymousUser: "guest"})
	anonymous := &amqp.ConnectionStartOk{ClientProperties: plain("", "").ClientProperties, Mechanism: "ANONYMOUS"}
	far, near := r.socket(r.listen(func(l net.Listener) net.Listener { return farListener{l} })).greet(), r.socket(r.addr).greet()
	far.send(0, anonymous)
	far.expectRefusal(amqp.AccessRefused)
	near.send(0, anonymous)
	next[*amqp.ConnectionTune](near)
}

func TestOtherProtocolsGetOurGreeting(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	c := r.socket(r.addr)
	c.write([]byte("GET / HTTP/1.1\r\n\r\n"))
	began := time.Now()
	same(t, string(must(io.ReadAll(c))), amqp.Greeting)
	if took := time.Since(began); took >= refusalLinger {
		t.Errorf("the stream ended only after %v", took)
	}
}

func TestHandshakeDeadline(t *testing.T) {
	r := newRig(t, Options{HandshakeTimeout: 50 * time.Millisecond})
	r.socket(r.addr).expectEnd()
}

func TestConnectionLimit(t *testing.T) {
	r := newRig(t, Options{ConnectionsMax: 1})
	first, second := r.open(), r.socket(r.addr).greet()
	second.send(0, plain("ann", "secret"), &amqp.ConnectionTuneOk{}, &amqp.ConnectionOpen{VirtualHost: "/"})
	next[*amqp.ConnectionTune](second)
	second.expectRefusal(amqp.NotAllowed)
	first.send(0, &amqp.ConnectionClose{})
	first.expect(&amqp.ConnectionCloseOk{})
	r.open()
}

func TestNotAccepting(t *testing.T) {
	r := newRig(t, Options{})
	r.SetAccepting(false)
	r.socket(r.addr).expectEnd()
	r.SetAccepting(true)
	r.open()
}

func contentHeader(channel uint16, bodyBytes uint64, properties string) []byte {
	payload := binary.BigEndian.AppendUint64([]byte{0, 60, 0, 0}, bodyBytes)
	return amqp.AppendFrame(nil, amqp.FrameHeader, channel, append(payload, properties...))
}

func TestConnectionErrorsHarmNoOtherClient(t *testing.T) {
	r := newRig(t, Options{})
	bystander := r.open()
	start, body := methods(1, &amqp.BasicPublish{}), amqp.AppendFrame(nil, amqp.FrameBody, 1, []byte("body"))
	var manyBegun []byte
	for channel := range uint16(unfinishedMessagesMax + 1) {
		manyBegun = slices.Concat(manyBegun, methods(channel+1, &amqp.BasicPublish{}), contentHeader(channel+1, 16<<20, "\x00\x00"))
	}
	for name, c := range map[string]struct {
		input []byte
		code  uint16
	}{
		"frame type":           {amqp.AppendFrame(nil, 9, 0, nil), amqp.FrameError},
		"frame end":            {[]byte{8, 0, 0, 0, 0, 0, 0, 0}, amqp.FrameError},
		"frame size":           {[]byte{1, 0, 1, 255, 255, 255, 255}, amqp.FrameError},
		"short method":         {amqp.AppendFrame(nil, 1, 1, []byte{0, 50, 0, 10, 0}), amqp.FrameError},
		"unknown method":       {amqp.AppendFrame(nil, 1, 1, []byte{0, 99, 0, 99}), amqp.NotImplemented},
		"server's method":      {methods(1, &amqp.QueueDeclareOk{}), amqp.NotImplemented},
		"flow":                 {methods(1, &amqp.ChannelFlow{}), amqp.NotImplemented},
		"immediate":            {slices.Concat(methods(1, &amqp.BasicPublish{Immediate: true}), contentHeader(1, 0, "\x00\x00")), amqp.NotImplemented},
		"heartbeat on channel": {amqp.AppendFrame(nil, 8, 1, nil), amqp.UnexpectedFrame},
		"stray body":           {body, amqp.UnexpectedFrame},
		"no header":            {slices.Concat(start, body), amqp.UnexpectedFrame},
		"no content":           {slices.Concat(start, start), amqp.UnexpectedFrame},
		"long body":            {slices.Concat(start, contentHeader(1, 1, "\x00\x00"), body), amqp.FrameError},
		"bad properties":       {slices.Concat(start, contentHeader(1, 0, "\x20\x00\x00\x00\x00\x02\x00?")), amqp.FrameError},
		"many unfinished":      {manyBegun, amqp.ResourceError},
		"unopened channel":     {publish(2, "q", 1), amqp.ChannelError},
		"second open":          {methods(1, &amqp.ChannelOpen{}), amqp.ChannelError},
		"channel limit":        {methods(channelsMax+1, &amqp.ChannelOpen{}), amqp.NotAllowed},
		"publish on 0":         {publish(0, "q", 1), amqp.CommandInvalid},
		"close on 1":           {methods(1, &amqp.ConnectionClose{}), amqp.CommandInvalid},
		"second handshake":     {methods(0, &amqp.ConnectionOpen{}), amqp.CommandInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			client := r.open()
			client.t = t
			client.write(c.input)
			client.expectRefusal(c.code)
		})
	}
	bystander.write(publish(1, "q", 1))
	bystander.expect(&amqp.BasicAck{DeliveryTag: 1})
}

func TestChannelErrorsLeaveTheConnection(t *testing.T) {
	for name, c := range map[string]struct {
		input []byte
		code  uint16
		cause amqp.Method
	}{
		"large message":   {publish(1, "q", 300_000), amqp.PreconditionFailed, &amqp.BasicPublish{}},
		"refused publish": {publish(1, "missing", 1), amqp.NotFound, &amqp.BasicPublish{}},
		"refused no-wait": {methods(1, &amqp.QueueDeclare{Queue: "missing", NoWait: true}), amqp.NotFound, &amqp.QueueDeclare{}},
		"tx and confirms": {methods(1, &amqp.TxSelect{}), amqp.PreconditionFailed, &amqp.TxSelect{}},
	} {
		t.Run(name, func(t *testing.T) {
			client := newRig(t, Options{MessageBytesMax: 1000}).open()
			client.write(c.input, publish(1, "ignored", 1), methods(1, &amqp.BasicQos{}))
			got := next[*amqp.ChannelClose](client)
			same(t, []any{got.Code, got.Cause}, []any{c.code, amqp.IDOf(c.cause)})
			client.send(1, &amqp.ChannelCloseOk{}, &amqp.ChannelOpen{}, &amqp.TxSelect{}, &amqp.ConfirmSelect{})
			client.expect(&amqp.ChannelOpenOk{}, &amqp.TxSelectOk{})
			same(t, next[*amqp.ChannelClose](client).Code, uint16(amqp.PreconditionFailed))
		})
	}
}

// FuzzConnection sends anything after a login. The server must survive, and
// release all that it held once the client has gone. Coverage depends on
// scheduling, so run it with -fuzzminimizetime 0.
func FuzzConnection(f *testing.F) {
	f.Add(slices.Concat(
		methods(1, &amqp.BasicConsume{Queue: "q"}), publish(1, "q", 5), publish(1, "slow", 1), publish(1, "nowhere", 1), publish(1, "full", 0),
		methods(1, &amqp.BasicAck{DeliveryTag: 1}, &amqp.ChannelClose{}, &amqp.ChannelOpen{}), methods(0, &amqp.ConnectionClose{})))
	f.Add(slices.Concat(
		methods(2, &amqp.ChannelOpen{}, &amqp.TxSelect{}), publish(2, "g", 1), methods(2, &amqp.BasicGet{Queue: "g"}, &amqp.QueueDeclare{Queue: "slow"}),
		publish(1, "missing", 1), methods(1, &amqp.ChannelClose{}, &amqp.ChannelCloseOk{}), methods(2, &amqp.TxCommit{}, &amqp.ChannelFlow{})))
	f.Fuzz(func(t *testing.T, input []byte) {
		r := newRig(t, Options{})
		c := r.open()
		c.Write(input)
		c.Conn.(*net.TCPConn).CloseWrite()
		io.Copy(io.Discard, c)
		r.awaitEmpty()
	})
}

// The server has 266 places for handshakes, and nobody answers it until all have connected.
// A busy machine can take longer than the usual grace for that, so package strangers tests the grace, on a false clock.
func TestACrowdFromOneAddressWaitsForPlaces(t *testing.T) {
	r := newRig(t, Options{NodeBytesMax: 1 << 20, HandshakeGrace: time.Hour})
	var crowd []*raw
	for range 400 {
		crowd = append(crowd, r.socket(r.addr))
	}
	eventually(t, "all to be accepted", func() bool { return len(r.all()) >= 266 })
	var logins sync.WaitGroup
	for _, c := range crowd {
		logins.Go(func() {
			login := []amqp091.Authentication{&amqp091.PlainAuth{Username: "ann", Password: "secret"}}
			conn, err := amqp091.Open(c.Conn, amqp091.Config{SASL: login, Vhost: "/"})
			if err != nil {
				t.Error(err)
				return
			}
			conn.Close()
		})
	}
	logins.Wait()
}

// The server has 1,064 places for strangers, and ann's login is the oldest while more guessers than that come and go.
func TestGuessersThatHangUpDoNotPushOutALoginThatWaits(t *testing.T) {
	asked, verdict := make(chan struct{}), make(chan struct{})
	var holding atomic.Bool
	r := newRig(t, Options{NodeBytesMax: 1 << 20, Cluster: func() *meta.Cluster {
		if holding.Swap(false) {
			close(asked)
			<-verdict
		}
		return nil
	}})
	ann := r.socket(r.addr).greet()
	holding.Store(true)
	ann.send(0, plain("ann", "secret"))
	<-asked
	for range 1500 {
		guesser := r.socket(r.addr).greet()
		guesser.send(0, plain("nobody", "guess"))
		guesser.Close()
	}
	close(verdict)
	next[*amqp.ConnectionTune](ann)
}

func TestAClientMaySendItsWholeHandshakeAtOnce(t *testing.T) {
	r := newRig(t, Options{})
	c := r.socket(r.addr).greet()
	c.send(0, plain("ann", "secret"))
	c.send(0, &amqp.ConnectionTuneOk{}, &amqp.ConnectionOpen{VirtualHost: "/"})
	next[*amqp.ConnectionTune](c)
	next[*amqp.ConnectionOpenOk](c)
}

func TestOnlyAFailureThatTheClientCausedCountsAsADeliveryAttempt(t *testing.T) {
	for err, counts := range map[*amqp.Error]bool{
		amqp.Errorf(amqp.InternalError, "an outage"):              false,
		amqp.Errorf(amqp.ConnectionForced, "a drain"):             false,
		amqp.Errorf(amqp.NotAllowed, "a token without the vhost"): false,
		amqp.Errorf(amqp.NotAllowed, "a reused tag").AsMistake():  true,
		amqp.Errorf(amqp.FrameError, "a bad frame"):               true,
	} {
		r := newRig(t, Options{})
		c := r.open()
		r.onLoop(func() { r.broker.sinks[0].Failed(err) })
		next[*amqp.ConnectionClose](c)
		eventually(t, "the broker's close", func() (closed bool) {
			r.onLoop(func() { closed = r.broker.conns == 0 })
			return closed
		})
		same(t, slices.Contains(r.calls(), "evict"), !counts)
	}
}
