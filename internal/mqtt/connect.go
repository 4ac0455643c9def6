package mqtt

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/drover-mq/drover/internal/amqp"
)

// ClientIDBytesMax leaves room for the rest of the name of a session's queue.
const ClientIDBytesMax = 200

// Code is the return code of a CONNACK.
type Code byte

// The return codes.
const (
	Accepted      Code = packets.Accepted
	BadVersion    Code = packets.ErrRefusedBadProtocolVersion
	BadClientID   Code = packets.ErrRefusedIDRejected
	Unavailable   Code = packets.ErrRefusedServerUnavailable
	BadLogin      Code = packets.ErrRefusedBadUsernameOrPassword
	NotAuthorized Code = packets.ErrRefusedNotAuthorised
)

// A Refusal of a CONNECT is answered with its code. After any other error the connection is only closed.
type Refusal struct {
	Code   Code
	Reason string
}

func (r *Refusal) Error() string { return r.Reason }

// Connect is a client's first packet.
type Connect struct {
	// IsOlder says that the client speaks MQTT 3.1, which marks more packets as repeats, and is not told whether its session was there.
	IsOlder bool
	// ClientID may be empty if IsClean.
	ClientID  string
	IsClean   bool
	KeepAlive time.Duration
	// VHost and User are the parts of the user name, as in "vhost:user". See Resolve.
	VHost, User string
	login       string
	// Password is nil if there is none.
	Password []byte
	// Will is nil if there is none.
	Will        amqp.Message
	RetainsWill bool
}

// ParseConnect takes one whole packet, as Measure found it. The result does not refer to b.
func ParseConnect(b []byte) (*Connect, error) {
	h, body := split(b)
	if b[0] != byte(TypeConnect)<<4 {
		return nil, errors.New("the client does not begin with an MQTT CONNECT")
	}
	// Later versions go on differently, so the library could not read as far as to tell.
	if rest, isNamed := bytes.CutPrefix(body, []byte("\x00\x04MQTT")); isNamed && len(rest) > 0 && rest[0] != 4 {
		return nil, &Refusal{BadVersion, fmt.Sprintf("the client asks for MQTT's protocol level %d, and Drover speaks 3.1.1 and 3.1", rest[0])}
	}
	decoded, err := unpack(h, body)
	if err != nil {
		return nil, fmt.Errorf("malformed CONNECT: %w", err)
	}
	p := decoded.(*packets.ConnectPacket)
	if err := checkConnect(p); err != nil {
		return nil, err
	}
	c := &Connect{
		IsOlder: p.ProtocolVersion == 3, ClientID: p.ClientIdentifier, IsClean: p.CleanSession, KeepAlive: time.Duration(p.Keepalive) * time.Second,
		VHost: "/", User: p.Username, login: p.Username, Password: p.Password,
	}
	if i := strings.LastIndexByte(c.User, ':'); i >= 0 {
		c.VHost, c.User = c.User[:i], c.User[i+1:]
	}
	if len(c.VHost) > amqp.ShortStringMax || len(c.User) > amqp.ShortStringMax {
		return nil, &Refusal{BadLogin, fmt.Sprintf("the name of a vhost or a user has at most %d bytes", amqp.ShortStringMax)}
	}
	if p.WillFlag && p.WillTopic != "" { // Some devices that have no will still set its flags.
		c.RetainsWill = p.WillRetain
		if c.Will, err = NewMessage(p.WillTopic, p.WillQos, p.WillMessage); err != nil {
			return nil, fmt.Errorf("malformed will: %w", err)
		}
	}
	return c, nil
}

// Resolve reads a user name that has colons in another way, if only that names a user and a vhost which exist.
// It prefers the later colon, and at last takes the whole name for a user of the default vhost.
func (c *Connect) Resolve(exists func(vhost, user string) bool) {
	for i := strings.LastIndexByte(c.login, ':'); i >= 0; i = strings.LastIndexByte(c.login[:i], ':') {
		if exists(c.login[:i], c.login[i+1:]) {
			c.VHost, c.User = c.login[:i], c.login[i+1:]
			return
		}
	}
	if c.login != c.User && exists("/", c.login) {
		c.VHost, c.User = "/", c.login
	}
}

func checkConnect(p *packets.ConnectPacket) error {
	switch code := p.Validate(); {
	case code == packets.ErrProtocolViolation:
		return errors.New("malformed CONNECT: its protocol name or its flags are wrong")
	case Code(code) == BadClientID:
		return &Refusal{BadClientID, "a persistent session needs a client ID"}
	case Code(code) != Accepted:
		return &Refusal{Code(code), packets.ConnErrors[code].Error()}
	case len(p.ClientIdentifier) > ClientIDBytesMax || strings.ContainsAny(p.ClientIdentifier, "\r\n"): // A queue's name has no line ends.
		return &Refusal{BadClientID, fmt.Sprintf("a client ID has at most %d bytes, and no line end", ClientIDBytesMax)}
	}
	return nil
}

// ConnAck returns that packet.
func ConnAck(code Code, isSessionPresent bool) []byte {
	return encode(&packets.ConnackPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Connack}, ReturnCode: byte(code), SessionPresent: isSessionPresent})
}

// CodeOf words the broker's refusal of a connection.
func CodeOf(err *amqp.Error) Code {
	if isVerdict := err.Code == amqp.AccessRefused || err.Code == amqp.NotAllowed; isVerdict && err.Limit == "" {
		return NotAuthorized
	}
	return Unavailable
}
