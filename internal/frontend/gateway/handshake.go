package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/health"
)

const (
	// handshakeFrameBytesMax bounds what a stranger can make us parse.
	handshakeFrameBytesMax = 8 << 10
	// refusalLinger is how long a refused client has to read why.
	refusalLinger = time.Second
)

var (
	errGreeting = errors.New("the client speaks neither AMQP 0-9-1 nor 1.0")
	// errLogin refuses a client that expects no close frame at this point, and so gets none.
	errLogin = errors.New("the login failed")
)

// terms are what the handshake agreed on.
type terms struct {
	dialect       Dialect
	isV1          bool // AMQP 1.0
	channelsMax   uint16
	frameBytesMax int
	// The client expects a frame within heartbeat, and we within silenceMax. Zero is never.
	heartbeat, silenceMax time.Duration
	// What the client has said that it understands.
	cancelNotify, blockedNotify bool
	// channelQos says that the client means every basic.qos for its whole channel.
	channelQos bool
	quirks     amqp.Quirks
	// abandonsClose says that a blocked client does not wait for the answer to its close: see linger.
	abandonsClose bool
	// strandsRejected says that the client sends a rejected message again only if its link ends: see shovelProduct.
	strandsRejected bool
	// isQpidJMS says that each session works on one job at a time, and that a send waits only if its message is durable.
	isQpidJMS bool
}

func (s *Server) properties() amqp.Table {
	return amqp.Table{
		"product": s.opts.Product,
		// Clients choose their behaviour by this, so it is the RabbitMQ that we match.
		"version":        "4.3.0",
		"drover_version": s.opts.Version,
		"platform":       runtime.Version(),
		"cluster_name":   "drover",
		"node":           s.opts.Node,
		"capabilities": amqp.Table{
			"authentication_failure_close": true,
			"basic.nack":                   true,
			"connection.blocked":           true,
			"consumer_cancel_notify":       true,
			"consumer_priorities":          true,
			"direct_reply_to":              true,
			"exchange_exchange_bindings":   true,
			"per_consumer_qos":             true,
			"publisher_confirms":           true,
			amqp.EnvelopeField:             true,
			amqp.MoveField:                 true,
			amqp.OriginField:               true,
		},
	}
}

// handshake is the state of a connection that has yet to open.
type handshake struct {
	in        *input
	deadline  *time.Timer
	stepAside func()
	// parting, unless it is nil, tells the client why its handshake has failed.
	parting []byte
}

// handshake runs on the reader's goroutine, up to the client's connection.open, or its open in AMQP 1.0.
// If it fails, the client has been told why, as far as the protocol allows.
func (c *conn) handshake(in *input, stepAside func()) error {
	h := &handshake{in: in, deadline: time.AfterFunc(c.server.opts.HandshakeTimeout, c.abort), stepAside: stepAside}
	defer h.deadline.Stop()
	err := c.greet(h)
	refusal, isRefusal := errors.AsType[*amqp.Error](err)
	if isRefusal {
		c.server.opts.Health.Refused(refusal.Limit, refusal.Text)
	} else if h.parting == nil && !errors.Is(err, errLogin) {
		return err
	}
	c.server.logLimited(slog.LevelWarn, "refused an "+c.terms.dialect.String()+" client", "peer", c.info.PeerAddr, "reason", err)
	if h.parting == nil {
		return err
	}
	h.deadline.Reset(refusalLinger)
	if _, writeErr := c.sock.Write(h.parting); writeErr != nil {
		return err
	}
	// A client of another protocol has nothing to answer, and waits for the end of the stream.
	if half, ok := c.sock.(interface{ CloseWrite() error }); ok && !isRefusal {
		_ = half.CloseWrite() // The socket is closed in a moment anyway.
	}
	in.discard()
	return err
}

// greet reads the protocol header, and goes on in that protocol.
func (c *conn) greet(h *handshake) error {
	if c.terms.dialect != AMQP {
		return c.negotiateMQTT(h)
	}
	greeting, err := h.in.greeting()
	switch {
	case err != nil:
	case greeting == amqp1.SASLGreeting:
		c.terms.isV1, c.info.Protocol = true, ProtocolV1
		err = c.negotiateV1(h)
	case greeting == amqp1.Greeting:
		h.parting, err = []byte(amqp1.SASLGreeting), errNoSASL
	case greeting != amqp.Greeting:
		h.parting, err = []byte(amqp.Greeting), errGreeting
	default:
		err = c.negotiate(h)
		if refusal, ok := errors.AsType[*amqp.Error](err); ok {
			h.parting = amqp.AppendMethod(nil, 0, &amqp.ConnectionClose{Code: refusal.Code, Text: refusal.Text})
		}
	}
	return err
}

// tokenBytesMax is the room that a login gets for a token.
func (s *Server) tokenBytesMax() int {
	if s.opts.Verifier.Tokens == nil {
		return 0
	}
	return auth.TokenBytesMax
}

// awaitLogin can take long, and others must not wait for it. The caller must keep nothing large meanwhile.
func (c *conn) awaitLogin(h *handshake, mechanism, response string) error {
	h.stepAside()
	// This wait is ours and not the client's, which would take a hang-up here for a wrong password.
	h.deadline.Stop()
	defer h.deadline.Reset(c.server.opts.HandshakeTimeout)
	// A client that hangs up meanwhile must give up its place, or its origin's newcomers would push out those who still wait.
	stopWatching := h.in.watch(func() {
		if hasSentMore := c.terms.dialect != AMQP && len(h.in.unread) > 0; !hasSentMore { // MQTT lets a client publish and leave without waiting.
			c.abort()
		}
	})
	defer stopWatching()
	return c.logIn(mechanism, response)
}

func (c *conn) negotiate(h *handshake) error {
	in := h.in
	start := &amqp.ConnectionStart{VersionMinor: 9, ServerProperties: c.server.properties(), Mechanisms: strings.Join(c.mechanisms(), " "), Locales: "en_US"}
	in.tokenBytesMax = c.server.tokenBytesMax()
	startOk, err := ask[*amqp.ConnectionStartOk](in, start)
	in.tokenBytesMax = 0
	if err != nil {
		return err
	}
	c.terms.cancelNotify, c.terms.blockedNotify = announces(startOk, "consumer_cancel_notify"), announces(startOk, "connection.blocked")
	c.terms.channelQos, c.terms.quirks = c.server.takenForPlainAMQP(startOk), quirksOf(startOk)
	c.terms.abandonsClose = startOk.ClientProperties["product"] == amqplibProduct
	c.info.Client = shownProperties(func(key string) any { return startOk.ClientProperties[key] })
	wantsReason := announces(startOk, "authentication_failure_close")
	startOk.ClientProperties = nil // They are what may be large.
	if err = c.awaitLogin(h, startOk.Mechanism, startOk.Response); err != nil {
		if !wantsReason {
			return fmt.Errorf("%w: %v", errLogin, err)
		}
		return err
	}
	tuneOk, err := ask[*amqp.ConnectionTuneOk](in, &amqp.ConnectionTune{ChannelMax: channelsMax, FrameMax: frameBytesMax, Heartbeat: heartbeatSeconds})
	if err != nil {
		return err
	}
	if err = c.terms.agree(tuneOk); err != nil {
		return err
	}
	open, err := expect[*amqp.ConnectionOpen](in)
	if err == nil {
		c.info.VHost = open.VirtualHost
	}
	return err
}

func ask[Answer amqp.Method](in *input, question amqp.Method) (none Answer, _ error) {
	if _, err := in.sock.Write(amqp.AppendMethod(nil, 0, question)); err != nil {
		return none, err
	}
	return expect[Answer](in)
}

// expect reads the next method of the handshake, which must be an M.
func expect[M amqp.Method](in *input) (none M, _ error) {
	for {
		f, size, refusal := amqp.CutFrame(in.unread, handshakeFrameBytesMax+in.tokenBytesMax)
		if refusal != nil {
			return none, refusal
		}
		if isWhole, err := in.consume(size); err != nil {
			return none, err
		} else if !isWhole || f.Type == amqp.FrameHeartbeat {
			continue
		}
		if f.Type != amqp.FrameMethod || f.Channel != 0 {
			return none, amqp.Errorf(amqp.UnexpectedFrame, "the connection is not open yet")
		}
		m, refusal := amqp.ParseMethod(f.Payload)
		if refusal != nil {
			return none, refusal
		}
		if m, ok := m.(M); ok {
			return m, nil
		}
		return none, amqp.Errorf(amqp.CommandInvalid, "expected %T, got %T", none, m)
	}
}

// agree checks the client's limits. Where it has none, ours apply.
func (t *terms) agree(tune *amqp.ConnectionTuneOk) error {
	channels, frameBytes := cmp.Or(tune.ChannelMax, channelsMax), cmp.Or(tune.FrameMax, frameBytesMax)
	if channels > channelsMax {
		return amqp.Errorf(amqp.NotAllowed, "negotiated channel_max = %d is higher than the maximum allowed value (%d) (%w)", channels, channelsMax, health.ConnectionChannels)
	}
	if frameBytes < amqp.FrameBytesMin || frameBytes > frameBytesMax {
		return amqp.Errorf(amqp.NotAllowed, "negotiated frame_max = %d is not between %d and %d", frameBytes, amqp.FrameBytesMin, frameBytesMax)
	}
	t.channelsMax, t.frameBytesMax, t.heartbeat = channels, int(frameBytes), time.Duration(tune.Heartbeat)*time.Second
	t.silenceMax = 2 * t.heartbeat
	return nil
}

// announces reports whether the client has said that it has a capability.
func announces(start *amqp.ConnectionStartOk, capability string) bool {
	capabilities, _ := start.ClientProperties["capabilities"].(amqp.Table)
	return capabilities[capability] == true
}

// takenForPlainAMQP recognises Kombu, and so Celery. Of any product not named RabbitMQ
// it expects what AMQP itself says: that basic.qos without the global flag is for the
// whole channel, at once. A worker raises its count for each task that it must keep
// for later, and would stall if that did not reach its running consumers.
func (s *Server) takenForPlainAMQP(start *amqp.ConnectionStartOk) bool {
	return start.ClientProperties["product"] == "py-amqp" && s.opts.Product != "RabbitMQ"
}
