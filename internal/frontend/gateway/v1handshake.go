package gateway

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

// idleTimeoutMin bounds how often a client can make us send a heartbeat.
const idleTimeoutMin = 100 * time.Millisecond

var errNoSASL = errors.New("the client speaks AMQP 1.0 without SASL")

// negotiateV1 follows the client's SASL header, and goes up to its open.
func (c *conn) negotiateV1(h *handshake) error {
	if err := c.authenticate(h); err != nil {
		if refusal, ok := errors.AsType[*amqp.Error](err); ok {
			outcome := amqp1.SASLOutcome{Code: amqp1.SASLAuth}
			if refusal.Code == amqp.InternalError { // That is no verdict, and the client should try again.
				outcome.Code = amqp1.SASLSysTemporary
			}
			h.parting = outcome.Append(nil, 0)
		}
		return err
	}
	if _, err := c.sock.Write((&amqp1.SASLOutcome{Code: amqp1.SASLOK}).Append(nil, 0)); err != nil {
		return err
	}
	if greeting, err := h.in.greeting(); err != nil {
		return err
	} else if greeting != amqp1.Greeting {
		h.parting = []byte(amqp1.Greeting)
		return errGreeting
	}
	open, err := askV1[*amqp1.Open](h.in, []byte(amqp1.Greeting))
	if err == nil {
		c.info.Client = shownProperties(open.Properties.Get)
		c.info.Client["container_id"] = shownText(open.ContainerID)
		c.info.VHost, err = c.terms.agreeV1(open)
		c.terms.strandsRejected = open.Properties.Get("product") == shovelProduct
		c.terms.isQpidJMS = open.Properties.Get("product") == "QpidJMS"
	}
	if refusal, ok := errors.AsType[*amqp.Error](err); ok {
		h.parting = (&amqp1.Close{Error: conditionOf(refusal)}).Append(c.server.openFrame().Append(nil, 0), 0)
	}
	return err
}

func (c *conn) authenticate(h *handshake) error {
	var offer amqp1.SASLMechanisms
	for _, name := range c.mechanisms() {
		offer.Mechanisms = append(offer.Mechanisms, amqp1.Symbol(name))
	}
	h.in.tokenBytesMax = c.server.tokenBytesMax()
	defer func() { h.in.tokenBytesMax = 0 }()
	choice, err := askV1[*amqp1.SASLInit](h.in, offer.Append([]byte(amqp1.SASLGreeting), 0))
	if err != nil {
		return err
	}
	response := choice.InitialResponse
	if response == nil && choice.Mechanism == "PLAIN" {
		late, err := askV1[*amqp1.SASLResponse](h.in, (&amqp1.SASLChallenge{Challenge: []byte{}}).Append(nil, 0))
		if err != nil {
			return err
		}
		response = late.Response
	}
	return c.awaitLogin(h, string(choice.Mechanism), string(response))
}

// askV1 writes something, and reads the next frame of the handshake, which must be a P.
func askV1[P amqp1.Performative](in *input, question []byte) (none P, _ error) {
	if _, err := in.sock.Write(question); err != nil {
		return none, err
	}
	for {
		f, size, malformed := amqp1.CutFrame(in.unread, handshakeFrameBytesMax+in.tokenBytesMax)
		if malformed != nil {
			return none, refusalOf(malformed, amqp.FrameError)
		}
		if isWhole, err := in.consume(size); err != nil {
			return none, err
		} else if !isWhole || len(f.Body) == 0 {
			continue
		}
		p, _, malformed := amqp1.Decode(f.Body)
		if malformed != nil {
			return none, refusalOf(malformed, amqp.SyntaxError)
		}
		if p, ok := p.(P); ok {
			return p, nil
		}
		return none, violation(amqp1.IllegalState, "expected %T, got %T", none, p)
	}
}

// agreeV1 takes the client's limits, and returns the vhost that it asks for.
func (t *terms) agreeV1(open *amqp1.Open) (vhost string, _ error) {
	const usual = heartbeatSeconds * time.Second
	idleTimeout := cmp.Or(time.Duration(open.IdleTimeoutMillis)*time.Millisecond, usual)
	vhost, isNamed := strings.CutPrefix(open.Hostname, "vhost:")
	switch {
	case open.MaxFrameSize < amqp1.FrameBytesMin:
		return "", violation(amqp1.FrameSizeTooSmall, "max-frame-size is %d, and must be at least %d", open.MaxFrameSize, amqp1.FrameBytesMin)
	case idleTimeout < idleTimeoutMin:
		return "", violation(amqp1.NotAllowed, "idle-time-out is %v, and must be at least %v", idleTimeout, idleTimeoutMin)
	case !isNamed:
		vhost = "/"
	case len(vhost) > amqp.ShortStringMax:
		return "", violation(amqp1.InvalidField, "a vhost's name has at most %d bytes", amqp.ShortStringMax)
	}
	t.channelsMax, t.frameBytesMax = min(open.ChannelMax, channelsMax), int(min(open.MaxFrameSize, frameBytesMax))
	t.heartbeat, t.silenceMax = min(idleTimeout, usual), 2*usual
	return vhost, nil
}

func (s *Server) openFrame() *amqp1.Open {
	open := &amqp1.Open{
		ContainerID: s.opts.Node, MaxFrameSize: frameBytesMax, ChannelMax: channelsMax, IdleTimeoutMillis: heartbeatSeconds * 1000,
		OfferedCapabilities: []amqp1.Symbol{"LINK_PAIR_V1_0", "ANONYMOUS-RELAY"},
	}
	properties := s.properties()
	for _, key := range slices.Sorted(maps.Keys(properties)) {
		if text, isText := properties[key].(string); isText {
			open.Properties = append(open.Properties, amqp1.Pair{Key: amqp1.Symbol(key), Value: text})
		}
	}
	return open
}

// shovelProduct is how RabbitMQ's shovel names itself. It neither repeats nor settles a message that is rejected with an error.
// Other clients must keep their links, since they do not attach again. See journal/bugs/outage-strands-a-shovels-messages.md.
const shovelProduct = "AMQP 1.0 client"
