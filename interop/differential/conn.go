package differential

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/url"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// answerWait bounds the wait for anything that a broker owes.
const answerWait = 30 * time.Second

// A conn is a bare AMQP connection. A client library would hide the order of frames, and which properties are absent.
type conn struct {
	socket      net.Conn
	in          *bufio.Reader
	lastChannel uint16
}

// An arrival is a method, with its content if it has any.
type arrival struct {
	channel uint16
	method  amqp.Method
	header  amqp.Header
	body    []byte
}

func dial(address *url.URL, vhost string) (*conn, error) {
	socket, err := net.Dial("tcp", address.Host)
	if err != nil {
		return nil, err
	}
	c := &conn{socket: socket, in: bufio.NewReader(socket)}
	password, _ := address.User.Password()
	capabilities := amqp.Table{"consumer_cancel_notify": true, "publisher_confirms": true, "basic.nack": true}
	tuned := amqp.AppendMethod(nil, 0, &amqp.ConnectionTuneOk{ChannelMax: 2047, FrameMax: amqp.FrameBytesMax})
	var answer arrival
	for _, request := range [][]byte{
		[]byte(amqp.Greeting),
		amqp.AppendMethod(nil, 0, &amqp.ConnectionStartOk{
			ClientProperties: amqp.Table{"capabilities": capabilities},
			Mechanism:        "PLAIN", Response: "\x00" + address.User.Username() + "\x00" + password, Locale: "en_US",
		}),
		amqp.AppendMethod(tuned, 0, &amqp.ConnectionOpen{VirtualHost: vhost}),
	} {
		c.write(request)
		if answer, err = c.receive(); err != nil {
			break
		}
	}
	if _, opened := answer.method.(*amqp.ConnectionOpenOk); !opened {
		socket.Close()
		return nil, fmt.Errorf("opening the vhost %s at %s gave %+v, %v", vhost, address.Host, answer.method, err)
	}
	return c, nil
}

// write leaves it to the next receive to report an error.
func (c *conn) write(frames []byte) { _, _ = c.socket.Write(frames) }

func (c *conn) send(channel uint16, m amqp.Method) { c.write(amqp.AppendMethod(nil, channel, m)) }

func (c *conn) receive() (a arrival, err error) {
	f, err := c.readFrame()
	if err != nil {
		return a, err
	}
	var malformed *amqp.Error
	if a.method, malformed = amqp.ParseMethod(f.Payload); malformed != nil {
		return a, malformed
	}
	switch a.channel = f.Channel; a.method.(type) {
	case *amqp.BasicDeliver, *amqp.BasicGetOk, *amqp.BasicReturn:
		a.header, a.body, err = c.readContent()
	}
	return a, err
}

// readContent relies on both brokers writing a message's frames together.
func (c *conn) readContent() (header amqp.Header, body []byte, err error) {
	f, err := c.readFrame()
	if err != nil {
		return nil, nil, err
	}
	size, header, malformed := amqp.ParseContentHeader(f.Payload)
	if malformed != nil {
		return nil, nil, malformed
	}
	for err == nil && uint64(len(body)) < size {
		f, err = c.readFrame()
		body = append(body, f.Payload...)
	}
	return header, body, err
}

func (c *conn) readFrame() (amqp.Frame, error) {
	if err := c.socket.SetReadDeadline(time.Now().Add(answerWait)); err != nil {
		return amqp.Frame{}, err
	}
	var head [7]byte
	if _, err := io.ReadFull(c.in, head[:]); err != nil {
		return amqp.Frame{}, err
	}
	rest := make([]byte, min(binary.BigEndian.Uint32(head[3:]), amqp.FrameBytesMax)+1)
	_, err := io.ReadFull(c.in, rest)
	return amqp.Frame{Type: head[0], Channel: binary.BigEndian.Uint16(head[1:]), Payload: rest[:len(rest)-1]}, err
}
