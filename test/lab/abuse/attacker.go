package abuse

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/observe"
)

// Attackers dial from one address, and everybody else from the usual one.
var fromAttacker = net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 66)}, Timeout: 10 * time.Second}

const attackerPassword = "a hostile user's password"

// Attacker has a user with full permissions in a vhost of the same name.
type Attacker struct {
	stage *Stage
	name  string

	mu      sync.Mutex
	sockets map[*socket]struct{}
	left    bool
	// neighbourLogin is the slowest login of an ordinary client at the attacker's own address.
	neighbourLogin time.Duration
}

func (s *Stage) newAttacker(ctx context.Context, name string) (*Attacker, error) {
	a := &Attacker{stage: s, name: name, sockets: map[*socket]struct{}{}}
	err := errors.Join(s.put(ctx, "/api/vhosts/"+name, ""), s.addUser(ctx, name, attackerPassword, name))
	return a, err
}

// addUser sets the password through the last node, which remembers it. On the first, the user's first login then needs a hash.
func (s *Stage) addUser(ctx context.Context, name, password, vhost string) error {
	last := s.serving()[len(s.serving())-1]
	_, err := requestOf(ctx, last, "", http.MethodPut, "/api/users/"+name, fmt.Sprintf(`{"password": %q, "tags": []}`, password))
	return errors.Join(err, s.put(ctx, "/api/permissions/"+url.PathEscape(vhost)+"/"+name, `{"configure": ".*", "write": ".*", "read": ".*"}`))
}

func (s *Stage) put(ctx context.Context, path, body string) error {
	_, err := s.request(ctx, http.MethodPut, path, body)
	return err
}

// request is made by the administrator.
func (s *Stage) request(ctx context.Context, method, path, body string) (string, error) {
	return s.requestAs(ctx, "", method, path, body)
}

// requestAs is made by the named attacker, or for "" by the administrator.
func (s *Stage) requestAs(ctx context.Context, attacker, method, path, body string) (string, error) {
	return requestOf(ctx, s.Nodes()[0], attacker, method, path, body)
}

var apiClient = &http.Client{Transport: &http.Transport{TLSClientConfig: observe.AnyCertificate()}}

func requestOf(ctx context.Context, n *cluster.Node, attacker, method, path, body string) (string, error) {
	r, err := http.NewRequestWithContext(ctx, method, n.API().URL+path, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	if attacker != "" {
		r.SetBasicAuth(attacker, attackerPassword)
	}
	answer, err := apiClient.Do(r)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err == nil && answer.StatusCode >= http.StatusBadRequest {
		err = fmt.Errorf("%s %s: %s: %s", method, path, answer.Status, text)
	}
	return string(text), err
}

// limit sets one of the vhost's limits.
func (a *Attacker) limit(ctx context.Context, kind string, value int) error {
	return a.stage.put(ctx, "/api/vhost-limits/"+a.name+"/"+kind, fmt.Sprintf(`{"value": %d}`, value))
}

// leave closes all of the attacker's sockets, and deletes its vhost.
func (a *Attacker) leave(ctx context.Context) error {
	a.hangUp()
	_, err := a.stage.request(ctx, http.MethodDelete, "/api/vhosts/"+a.name, "")
	return err
}

func (a *Attacker) hangUp() {
	a.mu.Lock()
	sockets := a.sockets
	a.sockets, a.left = nil, true
	a.mu.Unlock()
	for s := range sockets {
		s.Close()
	}
}

// scaled shrinks a size that is meant for nodes of 1 GiB.
func (a *Attacker) scaled(n int) int {
	return max(1, int(int64(n)*min(a.stage.config.MemoryBytes, fullSizeBytes)/fullSizeBytes))
}

func (a *Attacker) node(i int) *cluster.Node {
	nodes := a.stage.serving()
	return nodes[i%len(nodes)]
}

// flood runs copies of f for the configured time, and then hangs up on them. They may fail as they like.
func (a *Attacker) flood(ctx context.Context, copies int, f func(ctx context.Context, i int)) {
	ctx, cancel := context.WithTimeout(ctx, a.stage.config.Duration)
	defer cancel()
	var running sync.WaitGroup
	for i := range copies {
		running.Go(func() { f(ctx, i) })
	}
	<-ctx.Done()
	a.hangUp()
	running.Wait()
}

// socket is a connection that can stop reading.
type socket struct {
	net.Conn
	tcp        *net.TCPConn // beneath any TLS
	owner      *Attacker
	deaf       atomic.Bool
	discarding atomic.Bool                  // it reads, and passes nothing on
	tape       atomic.Pointer[bytes.Buffer] // if set, it gets what is written instead
	closed     chan struct{}
	once       sync.Once
}

func (s *socket) Read(p []byte) (int, error) {
	if s.deaf.Load() {
		<-s.closed
	}
	for {
		n, err := s.Conn.Read(p)
		if err != nil || !s.discarding.Load() {
			return n, err
		}
	}
}

func (s *socket) Write(p []byte) (int, error) {
	if tape := s.tape.Load(); tape != nil {
		return tape.Write(p)
	}
	return s.Conn.Write(p)
}

func (s *socket) Close() error {
	s.once.Do(func() { close(s.closed) })
	s.owner.mu.Lock()
	delete(s.owner.sockets, s)
	s.owner.mu.Unlock()
	_ = s.tcp.SetLinger(0) // Floods would otherwise use up the ports.
	return s.tcp.Close()
}

// dial is for the ports of AMQP and HTTP. If those speak TLS, the first read or write shakes hands.
func (a *Attacker) dial(addr string) (*socket, error) {
	s, err := a.dialTCP(addr)
	if err == nil && a.stage.config.TLS {
		s.Conn = tls.Client(s.tcp, observe.AnyCertificate())
	}
	return s, err
}

func (a *Attacker) dialTCP(addr string) (*socket, error) {
	c, err := fromAttacker.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.left {
		c.Close()
		return nil, net.ErrClosed
	}
	s := &socket{Conn: c, tcp: c.(*net.TCPConn), owner: a, closed: make(chan struct{})}
	a.sockets[s] = struct{}{}
	return s, nil
}

// client is a connection with one channel. Frames may also be written straight to its socket.
type client struct {
	*amqp.Channel
	conn   *amqp.Connection
	socket *socket
}

func (a *Attacker) connect(node int) (client, error) { return a.logIn(node, attackerPassword) }

func (a *Attacker) logIn(node int, password string) (client, error) {
	return a.logInAt(a.node(node), password)
}

func (a *Attacker) logInAt(n *cluster.Node, password string) (c client, err error) {
	c.socket, err = a.dial(n.AMQPAddress())
	if err != nil {
		return c, err
	}
	login := []amqp.Authentication{&amqp.PlainAuth{Username: a.name, Password: password}}
	c.conn, err = amqp.Open(c.socket, amqp.Config{SASL: login, Vhost: a.name, Heartbeat: time.Minute, Locale: "en_US"})
	if err == nil {
		c.Channel, err = c.conn.Channel()
	}
	if err != nil {
		c.socket.Close()
	}
	return c, err
}

// confirming returns a client in confirm mode.
func (a *Attacker) confirming(node int) (client, error) {
	c, err := a.connect(node)
	if err == nil {
		err = c.Confirm(false)
	}
	return c, err
}

// send publishes a message count times, and returns an error unless all were confirmed.
func (c client) send(ctx context.Context, exchange, key string, m amqp.Publishing, count int) error {
	closed := c.NotifyClose(make(chan *amqp.Error, 1))
	var confirms []*amqp.DeferredConfirmation
	for range count {
		d, err := c.PublishWithDeferredConfirmWithContext(ctx, exchange, key, false, false, m)
		if err != nil {
			return err
		}
		confirms = append(confirms, d)
	}
	for i, d := range confirms {
		ok, err := d.WaitContext(ctx)
		if !ok && err == nil && c.IsClosed() {
			return fmt.Errorf("the channel was closed: %w", <-closed)
		}
		if !ok {
			return errors.Join(fmt.Errorf("message %d of %d was not confirmed", i+1, count), err)
		}
	}
	return nil
}

// publishForEver encodes a message once. To encode it each time would keep the lab's
// processors so busy that the bystander's delays would be the lab's own.
func (c client) publishForEver(exchange, key string, mandatory bool, m amqp.Publishing) error {
	var tape bytes.Buffer
	c.socket.tape.Store(&tape)
	err := c.Publish(exchange, key, mandatory, false, m)
	c.socket.tape.Store(nil)
	frames := bytes.Repeat(tape.Bytes(), 1+(64<<10)/max(tape.Len(), 1))
	for err == nil && !c.IsClosed() {
		_, err = c.socket.Write(frames)
	}
	return err
}

func queueName(i int) string { return fmt.Sprint("q", i) }

// fanOut declares queues, all bound to a new fanout exchange.
func (a *Attacker) fanOut(exchange string, queues int, args amqp.Table) error {
	const clients = 8
	var group errgroup.Group
	for first := range min(clients, queues) {
		group.Go(func() error {
			c, err := a.connect(first)
			if err != nil {
				return err
			}
			defer c.conn.Close()
			err = c.ExchangeDeclare(exchange, "fanout", true, false, false, false, nil)
			for i := first; i < queues && err == nil; i += clients {
				_, err = c.QueueDeclare(queueName(i), true, false, false, false, args)
				err = errors.Join(err, c.QueueBind(queueName(i), "", exchange, false, nil))
			}
			return err
		})
	}
	return group.Wait()
}

// depth returns how many messages are ready in a queue, or zero if there is no such queue.
func (c client) depth(queue string) int {
	ch, err := c.conn.Channel()
	if err != nil {
		return 0
	}
	defer ch.Close()
	q, _ := ch.QueueDeclarePassive(queue, true, false, false, false, nil)
	return q.Messages
}

// await polls until something holds.
func await(ctx context.Context, what string, holds func() bool) error {
	for !holds() {
		select {
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("gave up waiting until %s", what)
		}
	}
	return nil
}

// wantRefusal returns an error unless err is a refusal with this code and these words.
func wantRefusal(err error, code int, words string) error {
	refusal, ok := errors.AsType[*amqp.Error](err)
	if !ok || refusal == nil || refusal.Code != code || !strings.Contains(refusal.Reason, words) {
		return fmt.Errorf("got %v, want %d with %q", err, code, words)
	}
	return nil
}

func frame(kind byte, channel int, payload []byte) []byte {
	b := binary.BigEndian.AppendUint16([]byte{kind}, uint16(channel))
	return append(append(binary.BigEndian.AppendUint32(b, uint32(len(payload))), payload...), 0xCE)
}

// beginPublish returns the frames that start a message to the default exchange.
func beginPublish(channel, bodyBytes int) []byte {
	header := append(binary.BigEndian.AppendUint64([]byte{0, 60, 0, 0}, uint64(bodyBytes)), 0, 0)
	return append(frame(1, channel, []byte{0, 60, 0, 40, 0, 0, 0, 1, 'q', 0}), frame(2, channel, header)...)
}
