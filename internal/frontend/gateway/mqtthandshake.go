package gateway

import (
	"errors"
	"fmt"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/mqtt"
)

const (
	// connectBytesMax bounds a CONNECT, with its will and its password or token. It fits what a stranger may send over TLS.
	connectBytesMax = 24 << 10
	// deviceBufferBytes takes the place of smallBufferBytes. Devices are many, and most of their packets are small.
	deviceBufferBytes = 512
)

func (t *terms) smallBufferBytes() int {
	if t.dialect == AMQP {
		return smallBufferBytes
	}
	return deviceBufferBytes
}

// negotiateMQTT reads the CONNECT, and checks its login.
func (c *conn) negotiateMQTT(h *handshake) error {
	if c.terms.dialect == MQTTOverWebSocket {
		if err := c.upgrade(h); err != nil {
			return err
		}
	}
	hello, err := readConnect(h.in)
	if err == nil {
		err = c.greetDevice(h, hello)
	}
	if refusal, isRefusal := errors.AsType[*mqtt.Refusal](err); isRefusal {
		var parting encoding
		parting.addPacket(mqtt.ConnAck(refusal.Code, false), &c.terms)
		h.parting = parting.bytes
	}
	return err
}

func readConnect(in *input) (*mqtt.Connect, error) {
	for {
		unread := in.unread
		kind, size, err := mqtt.Measure(unread)
		switch {
		case err != nil:
			return nil, amqp.Errorf(amqp.FrameError, "%v", err)
		case size > 0 && kind != mqtt.TypeConnect:
			return nil, amqp.Errorf(amqp.FrameError, "the client does not begin with an MQTT CONNECT")
		case size > connectBytesMax:
			return nil, amqp.Errorf(amqp.FrameError, "a CONNECT has %d bytes, and may have %d", size, connectBytesMax)
		case size == 0:
			size = len(unread) + 1
		}
		if isWhole, err := in.consume(size); err != nil {
			return nil, err
		} else if !isWhole {
			continue
		}
		hello, err := mqtt.ParseConnect(unread[:size])
		if _, isRefusal := errors.AsType[*mqtt.Refusal](err); err != nil && !isRefusal {
			return nil, amqp.Errorf(amqp.SyntaxError, "%v", err)
		}
		return hello, err
	}
}

// greetDevice judges a client by its password if it has one, and otherwise by its certificate.
func (c *conn) greetDevice(h *handshake, hello *mqtt.Connect) error {
	hello.Resolve(func(vhost, user string) bool {
		access := c.server.opts.Cluster().Access
		_, isUser := access.User(user)
		return isUser && access.HasVHost(vhost)
	})
	mechanism := "PLAIN"
	switch {
	case len(hello.Password) > 0: // Some libraries cannot leave it out.
	case c.server.opts.CertificateName != nil && c.certifiedName() != "":
		mechanism = "EXTERNAL"
	case hello.User == "" && c.server.opts.AnonymousUser != "":
		mechanism = "ANONYMOUS"
	case hello.Password == nil:
		return &mqtt.Refusal{Code: mqtt.BadLogin, Reason: "the client has given no password"}
	}
	err := c.awaitLogin(h, mechanism, "\x00"+hello.User+"\x00"+string(hello.Password))
	if refusal, isRefusal := errors.AsType[*amqp.Error](err); isRefusal && refusal.Code == amqp.AccessRefused {
		return &mqtt.Refusal{Code: mqtt.BadLogin, Reason: refusal.Text}
	} else if err != nil { // That is no verdict, and the client should try again.
		return &mqtt.Refusal{Code: mqtt.Unavailable, Reason: fmt.Sprint(err)}
	}
	hello.Password = nil
	c.info.VHost, c.info.Client, c.info.Protocol = hello.VHost, map[string]string{"client_id": hello.ClientID, "connection_name": hello.ClientID}, ProtocolMQTT
	if hello.IsOlder {
		c.info.Protocol = protocolOlderMQTT
	}
	if c.terms.dialect == MQTTOverWebSocket {
		c.info.Protocol = webPrefix + c.info.Protocol
	}
	c.terms.channelsMax, c.terms.silenceMax = 1, hello.KeepAlive+hello.KeepAlive/2
	c.device = &deviceWire{channel: &channel{conn: c, id: 1}, hello: hello, isOlder: hello.IsOlder}
	return nil
}
