package mqttload

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
)

// answerPatience is how long a client waits for a CONNACK or a SUBACK.
const answerPatience = 30 * time.Second

// A client is one connection. Paho's own would take several goroutines, and reconnect by itself.
type client struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
	// isPresent is what the CONNACK has said of its session.
	isPresent bool
	stop      func() bool
}

// dial connects from one of many loopback addresses if the node has one, since a node paces the handshakes of each address.
// The connection is closed when ctx ends.
func dial(ctx context.Context, to *url.URL, device int, id string, isClean bool) (*client, error) {
	dialer := net.Dialer{Timeout: answerPatience}
	if net.ParseIP(to.Hostname()).IsLoopback() {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 255, byte(device/250%16), byte(1+device%250))}
	}
	sock, err := dialer.DialContext(ctx, "tcp", to.Host)
	if err != nil {
		return nil, err
	}
	c := &client{Conn: sock, in: bufio.NewReaderSize(sock, 2<<10), out: bufio.NewWriterSize(sock, 2<<10)}
	c.stop = context.AfterFunc(ctx, func() { sock.Close() })
	password, _ := to.User.Password()
	answer, err := ask[*packets.ConnackPacket](c, &packets.ConnectPacket{
		FixedHeader: packets.FixedHeader{MessageType: packets.Connect}, ProtocolName: "MQTT", ProtocolVersion: 4, ClientIdentifier: id, CleanSession: isClean,
		UsernameFlag: true, Username: to.User.Username(), PasswordFlag: true, Password: []byte(password),
	})
	if err == nil {
		c.isPresent, err = answer.SessionPresent, packets.ConnErrors[answer.ReturnCode]
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *client) close() {
	c.stop()
	c.Close()
}

func ask[Answer packets.ControlPacket](c *client, question packets.ControlPacket) (none Answer, _ error) {
	_ = c.SetDeadline(time.Now().Add(answerPatience)) // If these fail, so does what follows.
	defer c.SetDeadline(time.Time{})
	if err := question.Write(c.Conn); err != nil {
		return none, err
	}
	p, err := packets.ReadPacket(c.in)
	if answer, isRight := p.(Answer); isRight || err != nil {
		return answer, err
	}
	return none, fmt.Errorf("got %v, want a %T", p, none)
}

func (c *client) subscribe(filter string) error {
	answer, err := ask[*packets.SubackPacket](c, &packets.SubscribePacket{
		FixedHeader: packets.FixedHeader{MessageType: packets.Subscribe, Qos: 1}, MessageID: 1, Topics: []string{filter}, Qoss: []byte{1},
	})
	if err == nil && answer.ReturnCodes[0] != 1 {
		err = fmt.Errorf("the subscription to %s got %#x", filter, answer.ReturnCodes)
	}
	return err
}

// disconnect leaves the close to the node, so that no port of this machine waits afterwards.
func (c *client) disconnect() {
	defer c.close()
	if c.out.Flush() == nil {
		_, _ = ask[*packets.PingrespPacket](c, packets.NewControlPacket(packets.Disconnect)) // The only answer is the end.
	}
}

// receive acknowledges each message, until the connection fails or got reports that it has had enough.
func (c *client) receive(got func(*packets.PublishPacket) (isEnough bool)) error {
	for {
		p, err := packets.ReadPacket(c.in)
		if err != nil {
			return err
		}
		m, isMessage := p.(*packets.PublishPacket)
		if !isMessage {
			return fmt.Errorf("got %v unasked", p)
		}
		isEnough := got(m)
		if err := (&packets.PubackPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Puback}, MessageID: m.MessageID}).Write(c.out); err != nil || isEnough {
			return err
		}
		if c.in.Buffered() == 0 {
			if err := c.out.Flush(); err != nil {
				return err
			}
		}
	}
}
