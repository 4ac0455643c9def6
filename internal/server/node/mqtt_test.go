package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
	"github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/gobwas/ws"
	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp/auth"
)

// mqttNode is a real node with all four ports for MQTT.
type mqttNode struct {
	Config
	// tls has a certificate for the administrator.
	tls *tls.Config
}

const (
	mqttPassword     = "a-password"
	mqttMessageBytes = 1 << 20
)

// selfSigned returns the file of a certificate that serves as the node's, the client's and their authority's.
func selfSigned(t *testing.T) (file string, _ *tls.Config) {
	public, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "admin"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	must(t, err)
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	file = filepath.Join(t.TempDir(), "tls.pem")
	must(t, os.WriteFile(file, text, 0o600))
	pair, err := tls.X509KeyPair(text, text)
	must(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(pair.Leaf)
	return file, &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{pair}}
}

func startMQTTNode(t *testing.T) mqttNode {
	secret, first, second, third := []byte("a secret that is long enough for a test"), freeAddresses(t), freeAddresses(t), freeAddresses(t)
	file, client := selfSigned(t)
	byName, err := auth.ParseNameSource("cn")
	must(t, err)
	cfg := Config{
		Name: "n1", Rack: "r1", DataDir: t.TempDir(), MarkDir: t.TempDir(), AnchorDir: t.TempDir(), Peer: first[0], Advertise: first[0], AMQP: first[1],
		MQTT:    MQTTConfig{TCP: second[0], TLS: second[1], WebSocket: third[0], SecureWebSocket: third[1]},
		TLSCert: file, TLSKey: file, ClientCA: file, CertificateName: byName, MessageBytes: mqttMessageBytes, Cells: 1,
		MemoryBytes: 1 << 30, Log: slog.New(slog.DiscardHandler), ReadSecrets: func() (Secrets, error) { return Secrets{Own: secret}, nil },
	}
	ended, end := context.WithCancelCause(context.Background())
	go func() { end(runCell(t.Context(), cfg, seat{dir: cfg.DataDir}, newCollector(cfg.MemoryBytes), nil)) }()
	t.Cleanup(func() { eventually(t, "the node stops", func() bool { return ended.Err() != nil }) })
	n := mqttNode{cfg, client}
	eventually(t, "a client connects", func() bool {
		_, err := Init(t.Context(), cfg.Peer, secret, "admin", mqttPassword)
		if err == nil {
			var conn *amqp.Connection
			if conn, err = amqp.Dial("amqp://admin:" + mqttPassword + "@" + cfg.AMQP); err == nil {
				conn.Close()
			}
		}
		return err == nil
	})
	return n
}

func finish(t *testing.T, token paho.Token) {
	if t.Helper(); !token.WaitTimeout(30 * time.Second) {
		t.Fatal("the node does not answer")
	}
	must(t, token.Error())
}

func next[T any](t *testing.T, from <-chan T) (item T) {
	t.Helper()
	select {
	case item = <-from:
	case <-time.After(30 * time.Second):
		t.Fatal("nothing has come")
	}
	return item
}

// subscriber connects with Paho, and subscribes to a filter. Over TLS it has no password.
func (n mqttNode) subscriber(t *testing.T, scheme, filter string) (paho.Client, <-chan paho.Message) {
	addr := map[string]string{"tcp": n.MQTT.TCP, "tls": n.MQTT.TLS, "ws": n.MQTT.WebSocket + "/ws", "wss": n.MQTT.SecureWebSocket}[scheme]
	o := paho.NewClientOptions().AddBroker(scheme + "://" + addr).SetTLSConfig(n.tls.Clone()).SetAutoReconnect(false)
	if scheme == "tcp" || scheme == "ws" {
		o.SetUsername("/:admin").SetPassword(mqttPassword)
	}
	client, got := paho.NewClient(o), make(chan paho.Message, 100)
	finish(t, client.Connect())
	t.Cleanup(func() { client.Disconnect(100) })
	finish(t, client.Subscribe(filter, 1, func(_ paho.Client, m paho.Message) { got <- m }))
	return client, got
}

// raw sends some bytes to the plain port, and returns all that comes until the node closes the connection.
func (n mqttNode) raw(t *testing.T, sent string) string {
	t.Helper()
	sock, err := net.Dial("tcp", n.MQTT.TCP)
	must(t, err)
	defer sock.Close()
	must(t, sock.SetDeadline(time.Now().Add(30*time.Second)))
	connect, rest, _ := bytes.Cut([]byte(sent), []byte(afterConnAck))
	_, err = sock.Write(connect)
	must(t, err)
	got, err := io.ReadAll(io.LimitReader(sock, 4))
	must(t, err)
	_, _ = sock.Write(rest) // The node may have closed it.
	more, err := io.ReadAll(sock)
	must(t, err)
	return string(append(got, more...))
}

const afterConnAck = "<pause>"

func connectPacket(change func(*packets.ConnectPacket)) string {
	p := packets.NewControlPacket(packets.Connect).(*packets.ConnectPacket)
	p.ProtocolName, p.ProtocolVersion, p.CleanSession = "MQTT", 4, true
	p.UsernameFlag, p.Username, p.PasswordFlag, p.Password = true, "admin", true, []byte(mqttPassword)
	change(p)
	var b bytes.Buffer
	_ = p.Write(&b)
	return b.String() + afterConnAck
}

func TestMQTTOverRealSockets(t *testing.T) {
	n := startMQTTNode(t)
	for _, scheme := range []string{"tcp", "tls", "ws", "wss"} {
		t.Run("messages of all sizes over "+scheme, func(t *testing.T) {
			client, got := n.subscriber(t, scheme, scheme+"/#")
			for i, size := range []int{0, 1, 126, 600, 70_000, 131_072, 300_000, mqttMessageBytes} {
				topic, body := fmt.Sprintf("%s/v1.0/%d", scheme, i), make([]byte, size)
				rand.Read(body)
				finish(t, client.Publish(topic, byte(i%3), false, body))
				if m := next(t, got); m.Topic() != topic || !bytes.Equal(m.Payload(), body) || m.Qos() != byte(min(i%3, 1)) || m.Duplicate() {
					t.Fatalf("a message of %d bytes came as %d on %s, with QoS %d and DUP %t", size, len(m.Payload()), m.Topic(), m.Qos(), m.Duplicate())
				}
			}
		})
	}
	t.Run("messages to and from AMQP", func(t *testing.T) { n.exchangeWithAMQP(t) })
	t.Run("refusals", func(t *testing.T) { n.checkRefusals(t) })
	t.Run("devices that are not by the book", func(t *testing.T) { n.checkLeniency(t) })
	t.Run("a WebSocket's own frames", func(t *testing.T) { n.checkControlFrames(t) })
	t.Run("a client that goes on writing after the node's close", func(t *testing.T) { n.checkCloseKeepsAnswers(t) })
	t.Run("a silent client's will", func(t *testing.T) {
		_, got := n.subscriber(t, "tcp", "gone")
		began := time.Now()
		n.raw(t, connectPacket(func(p *packets.ConnectPacket) {
			p.Keepalive, p.WillFlag, p.WillTopic, p.WillMessage = 1, true, "gone", []byte("silent")
		}))
		if m := next(t, got); string(m.Payload()) != "silent" || time.Since(began) < 1500*time.Millisecond {
			t.Errorf("%q came after %v", m.Payload(), time.Since(began))
		}
	})
	t.Run("a client that waits for nothing", func(t *testing.T) {
		_, got := n.subscriber(t, "tcp", "once")
		for range 20 {
			sock, err := net.Dial("tcp", n.MQTT.TCP)
			must(t, err)
			_, err = io.WriteString(sock, strings.TrimSuffix(connectPacket(func(*packets.ConnectPacket) {}), afterConnAck)+"\x30\x07\x00\x04oncex"+"\xe0\x00")
			must(t, err)
			sock.Close()
			next(t, got)
		}
	})
	t.Run("a retained publish just before a DISCONNECT", func(t *testing.T) {
		_, got := n.subscriber(t, "tcp", "last")
		n.raw(t, connectPacket(func(*packets.ConnectPacket) {})+"\x31\x0b\x00\x04lastwords"+"\xe0\x00")
		live := next(t, got)
		_, got = n.subscriber(t, "ws", "last")
		if m := next(t, got); live.Retained() || !m.Retained() || string(m.Payload()) != "words" {
			t.Errorf("the subscribers got %+v and %+v", live, m)
		}
	})
}

func (n mqttNode) exchangeWithAMQP(t *testing.T) {
	conn, err := amqp.Dial("amqp://admin:" + mqttPassword + "@" + n.AMQP)
	must(t, err)
	defer conn.Close()
	channel, err := conn.Channel()
	must(t, err)
	_, err = channel.QueueDeclare("positions", true, false, false, false, nil)
	must(t, err)
	must(t, channel.QueueBind("positions", "truck.*.position", "amq.topic", false, nil))
	positions, err := channel.Consume("positions", "", true, false, false, false, nil)
	must(t, err)
	truck, commands := n.subscriber(t, "tcp", "truck/7/cmd/+")

	finish(t, truck.Publish("truck/7/position", 1, false, "here"))
	if d := next(t, positions); d.RoutingKey != "truck.7.position" || string(d.Body) != "here" || d.DeliveryMode != amqp.Persistent {
		t.Errorf("the service got %+v", d)
	}
	must(t, channel.Publish("amq.topic", "truck.7.cmd.a+\xff", false, false, amqp.Publishing{Body: []byte("stop")}))
	if m := next(t, commands); m.Topic() != "truck/7/cmd/a__" || string(m.Payload()) != "stop" || m.Qos() != 1 {
		t.Errorf("the device got %+v", m)
	}
}

func (n mqttNode) checkRefusals(t *testing.T) {
	const accepted = "\x20\x02\x00\x00"
	good := connectPacket(func(*packets.ConnectPacket) {})
	for name, c := range map[string]struct{ sent, want string }{
		"MQTT 5":                {"\x10\x0e\x00\x04MQTT\x05\x02\x00\x3c\x00\x00\x01a", "\x20\x02\x00\x01"},
		"no ID for a session":   {connectPacket(func(p *packets.ConnectPacket) { p.CleanSession = false }), "\x20\x02\x00\x02"},
		"a wrong password":      {connectPacket(func(p *packets.ConnectPacket) { p.Password = []byte("wrong") }), "\x20\x02\x00\x04"},
		"no login":              {connectPacket(func(p *packets.ConnectPacket) { p.UsernameFlag, p.PasswordFlag = false, false }), "\x20\x02\x00\x04"},
		"a missing vhost":       {connectPacket(func(p *packets.ConnectPacket) { p.Username = "nowhere:admin" }), "\x20\x02\x00\x05"},
		"a huge CONNECT":        {"\x10\xff\xff\xff\x7f", ""},
		"no CONNECT":            {"\xc0\x00", ""},
		"a second CONNECT":      {good + good[:len(good)-len(afterConnAck)], accepted},
		"a wildcard in a topic": {good + "\x30\x03\x00\x01#", accepted},
		"a huge PUBLISH":        {good + "\x30\xff\xff\xff\x7f", accepted},
		"an endless length":     {good + "\x30\xff\xff\xff\xff", accepted},
		"a ping and an end":     {good + "\xc0\x00\xe0\x00", accepted + "\xd0\x00"},
	} {
		if got := n.raw(t, c.sent); got != c.want {
			t.Errorf("%s: the node sent %q, want %q", name, got, c.want)
		}
	}
}

func (n mqttNode) checkLeniency(t *testing.T) {
	const accepted, end, pong = "\x20\x02\x00\x00", "\xc0\x00\xe0\x00", "\xd0\x00"
	older := connectPacket(func(p *packets.ConnectPacket) {
		p.ProtocolName, p.ProtocolVersion, p.ClientIdentifier = "MQIsdp", 3, "old"
	})
	for name, c := range map[string]struct{ sent, want string }{
		"a will's QoS without a will": {connectPacket(func(p *packets.ConnectPacket) { p.WillQos, p.WillRetain = 1, true }) + end, accepted + pong},
		"a will without a topic":      {connectPacket(func(p *packets.ConnectPacket) { p.WillFlag = true }) + end, accepted + pong},
		"DUP with QoS 0":              {connectPacket(func(*packets.ConnectPacket) {}) + "\x38\x03\x00\x01a" + end, accepted + pong},
		"the repeats of MQTT 3.1": {
			older + "\x6a\x02\x00\x01" + "\x8a\x06\x00\x02\x00\x01a\x00" + "\xaa\x05\x00\x03\x00\x01a" + "\xe0\x00",
			accepted + "\x70\x02\x00\x01" + "\x90\x03\x00\x02\x00" + "\xb0\x02\x00\x03",
		},
	} {
		if got := n.raw(t, c.sent); got != c.want {
			t.Errorf("%s: the node sent %q, want %q", name, got, c.want)
		}
	}

	sock, err := tls.Dial("tcp", n.MQTT.TLS, n.tls)
	must(t, err)
	defer sock.Close()
	must(t, sock.SetDeadline(time.Now().Add(30*time.Second)))
	_, err = io.WriteString(sock, strings.TrimSuffix(connectPacket(func(p *packets.ConnectPacket) { p.Password = nil }), afterConnAck))
	must(t, err)
	if got, _ := io.ReadAll(io.LimitReader(sock, 4)); string(got) != accepted {
		t.Errorf("a certificate with an empty password got %q", got)
	}
}

func (n mqttNode) checkControlFrames(t *testing.T) {
	connect := strings.TrimSuffix(connectPacket(func(*packets.ConnectPacket) {}), afterConnAck)
	for name, last := range map[string]ws.Frame{"a DISCONNECT": ws.NewBinaryFrame([]byte("\xe0\x00")), "a Close": ws.NewCloseFrame(nil)} {
		sock, _, _, err := ws.Dialer{Protocols: []string{"mqtt"}}.Dial(t.Context(), "ws://"+n.MQTT.WebSocket)
		must(t, err)
		defer sock.Close()
		must(t, sock.SetDeadline(time.Now().Add(10*time.Second)))
		for _, step := range []struct {
			sent ws.Frame
			want ws.OpCode
		}{{ws.NewPingFrame([]byte("x")), ws.OpPong}, {ws.NewBinaryFrame([]byte(connect)), ws.OpBinary}, {last, ws.OpClose}} {
			must(t, ws.WriteFrame(sock, ws.MaskFrame(step.sent)))
			got, err := ws.ReadHeader(sock)
			if err == nil {
				_, err = io.CopyN(io.Discard, sock, got.Length)
			}
			if err != nil || got.OpCode != step.want {
				t.Fatalf("with %s at the end, a frame of type %d got one of type %d: %v", name, step.sent.Header.OpCode, got.OpCode, err)
			}
		}
	}
}

// checkCloseKeepsAnswers has the node close a connection whose client has yet to read a PUBACK, and writes on meanwhile.
func (n mqttNode) checkCloseKeepsAnswers(t *testing.T) {
	sock, err := net.Dial("tcp", n.MQTT.TCP)
	must(t, err)
	defer sock.Close()
	must(t, sock.SetDeadline(time.Now().Add(30*time.Second)))
	_, stored := n.subscriber(t, "tcp", "owed")
	hello := strings.TrimSuffix(connectPacket(func(p *packets.ConnectPacket) { p.ClientIdentifier = "behind" }), afterConnAck)
	_, err = io.WriteString(sock, hello+"\x32\x08\x00\x04owed\x00\x01")
	must(t, err)
	next(t, stored)
	time.Sleep(500 * time.Millisecond)
	_, err = io.WriteString(sock, "\x30\x03\x00\x01#") // The wildcard ends the connection.
	must(t, err)
	for range 5 {
		time.Sleep(50 * time.Millisecond)
		_, err = io.WriteString(sock, "\xc0\x00")
		must(t, err)
	}
	got, err := io.ReadAll(sock)
	if err != nil || string(got) != "\x20\x02\x00\x00\x40\x02\x00\x01" {
		t.Errorf("the client has read %q: %v", got, err)
	}
}
