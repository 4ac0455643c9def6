package migrate

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/verbatim"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/backup"
)

const (
	// patience is how long the mover tries without progress. It covers an election or a restart,
	// and is far below the 30 minutes after which RabbitMQ takes back what a consumer holds.
	patience     = 2 * time.Minute
	retryEvery   = 250 * time.Millisecond
	dialPatience = 10 * time.Second
	// releasePatience lets the source clear up after a channel or a connection that has just closed.
	releasePatience = 5 * time.Second
)

var errUnreachable = errors.New("no node takes a connection")

// Broker is one end of a migration.
type Broker struct {
	// API calls the management API as an administrator, whose name is APIUser.
	// It sends body as JSON and decodes the answer into doc. Either may be nil.
	API func(ctx context.Context, method, path string, body, doc any) error
	// Import adds a file of definitions of any size, if the broker is Drover.
	Import func(ctx context.Context, file json.RawMessage) (rabbit.Imported, error)
	// Store reads and writes the retained messages, if the broker is Drover.
	Store   backup.Cluster
	APIUser string
	APIHost string
	// URLs are the AMQP addresses of some nodes. Those of the source have a login. Those of the
	// target need none, and if there are none, the API is asked for the port at APIHost.
	URLs []url.URL
	TLS  *tls.Config

	// ownLogin, if set, is one that the mover has just made, and that a node may not know yet.
	ownLogin *url.Userinfo
	// interrupt is closed once the command has been told to stop.
	interrupt <-chan struct{}
}

// link is one goroutine's connection to a broker. It moves on to the next node whenever it breaks.
type link struct {
	broker *Broker
	next   int
	vhost  string
	conn   *verbatim.Conn

	// kept is a channel that serves one queue after another, and keptTag is the tag of its last delivery.
	kept    *verbatim.Channel
	keptTag uint64
	// closableAt is when the broker has surely applied the acknowledgements that were sent on it.
	closableAt time.Time
}

// keptChannel returns the link's lasting channel in a vhost.
func (l *link) keptChannel(vhost string) (_ *verbatim.Channel, err error) {
	if l.kept == nil || l.kept.IsClosed() || l.vhost != vhost {
		l.kept, err = l.channel(vhost)
	}
	return l.kept, err
}

// closeKept gives back whatever the lasting channel holds.
func (l *link) closeKept() {
	if l.kept != nil && !l.kept.IsClosed() {
		time.Sleep(time.Until(l.closableAt))
		_ = l.kept.Close() // If this fails, so has the connection, and the broker takes back what is not acknowledged.
	}
	l.kept, l.keptTag = nil, 0
}

// channel opens a channel in a vhost, and first connects if need be. It takes the place of
// the lasting one, since each counts against the limits of the vhost and the login.
func (l *link) channel(vhost string) (*verbatim.Channel, error) {
	l.closeKept()
	if l.conn == nil || l.conn.IsClosed() || l.vhost != vhost {
		l.close()
		if err := l.connect(vhost); err != nil {
			return nil, err
		}
	}
	return l.conn.Channel()
}

// connect tries each node once.
func (l *link) connect(vhost string) error {
	var last error
	for range l.broker.URLs {
		u := l.broker.URLs[l.next%len(l.broker.URLs)]
		l.next++
		if l.broker.ownLogin != nil {
			u.User = l.broker.ownLogin
		}
		config := amqp091.Config{Vhost: vhost, TLSClientConfig: l.broker.TLS, Properties: amqp091.NewConnectionProperties()}
		config.Properties.SetClientConnectionName(ownName)
		conn, err := verbatim.Connect(l.broker.interrupt, u.String(), config, dialPatience)
		if err == nil {
			l.conn, l.vhost = conn, vhost
			return nil
		}
		if refused(err) && l.broker.ownLogin == nil {
			return fmt.Errorf("%s does not let %s into vhost '%s': %w", u.Host, u.User.Username(), vhost, err)
		}
		// The library only guesses these reasons. RabbitMQ answers its wrong password by closing the socket, as a node that dies does.
		if errors.Is(err, amqp091.ErrCredentials) || errors.Is(err, amqp091.ErrVhost) {
			err = errors.New("the connection ended during the login: the node has failed, or the username or password is wrong")
		}
		last = fmt.Errorf("%w; %s: %v", errUnreachable, u.Host, err)
	}
	return last
}

func (l *link) close() {
	if l.conn != nil {
		time.Sleep(time.Until(l.closableAt))
		l.conn.Close()
		l.conn, l.kept, l.keptTag = nil, nil, 0
	}
}

// inspect counts a queue's consumers, and its messages that none of them holds.
func (l *link) inspect(ctx context.Context, q *queue) (state amqp091.Queue, _ error) {
	err := retry(ctx, func() error {
		ch, err := l.keptChannel(q.VHost)
		if err == nil {
			state, err = look(ch, q.Name)
		}
		return err
	})
	return state, err
}

// look asks a source of v0.4.0 to spare a non-durable queue whose node is stopped, which any other declare deletes. Other brokers ignore the argument.
func look(ch *verbatim.Channel, name string) (amqp091.Queue, error) {
	return ch.Look(name, amqp091.Table{amqp.SpareField: true})
}

// isAway reports whether a queue exists, but cannot be used until its node is back. Only the text tells that from a missing queue.
func isAway(err error) bool {
	e, ok := errors.AsType[*amqp091.Error](err)
	return ok && e.Code == amqp091.NotFound && slices.ContainsFunc([]string{"is down or inaccessible", "is stopped by supervisor", "has crashed and failed to restart", "due to timeout"},
		func(words string) bool { return strings.Contains(e.Reason, words) })
}

// refused reports whether err is a broker's answer, which another try would not change.
func refused(err error) bool {
	e, ok := errors.AsType[*amqp091.Error](err)
	// The client library makes errors of its own for a broken connection: FrameError, or during the login AccessRefused.
	return ok && e.Server && slices.Contains([]int{amqp091.FrameError, amqp091.ContentTooLarge, amqp091.NoRoute, amqp091.AccessRefused, amqp091.NotFound,
		amqp091.ResourceLocked, amqp091.PreconditionFailed, amqp091.NotAllowed}, e.Code)
}

// isFinal reports whether err is the mover's own decision to stop.
func isFinal(err error) bool {
	return isHindrance(err) || slices.ContainsFunc([]error{errUnreadable, errKilled, errFull, errOverfull, errReorders, errConverts}, func(final error) bool { return errors.Is(err, final) })
}

// retry calls try until it succeeds or is refused, patience runs out, or ctx ends.
// A lost answer is asked for again even then, since it would otherwise fail a sound queue at the end of a run.
func retry(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		if errors.Is(err, verbatim.ErrUnanswered) {
			err = try()
		}
		if err == nil || refused(err) || isFinal(err) || time.Since(began) > patienceIn(ctx) || !sleep(ctx, retryEvery) {
			return err
		}
	}
}

// interruptKey is that of the channel in a context which outlasts the command's own.
type interruptKey struct{}

// beyondInterrupt returns the context of what must be done even after an interrupt. A broker that fails then is soon given up.
func beyondInterrupt(ctx context.Context) context.Context {
	return context.WithValue(context.WithoutCancel(ctx), interruptKey{}, ctx.Done())
}

func isInterrupted(ctx context.Context) bool {
	interrupt, _ := ctx.Value(interruptKey{}).(<-chan struct{})
	select {
	case <-interrupt:
		return true
	default:
		return false
	}
}

func patienceIn(ctx context.Context) time.Duration {
	if isInterrupted(ctx) {
		return 2 * verbatim.PartingPatience
	}
	return patience
}

// endsAllQueues reports whether the other queues would only wait for the same error.
func endsAllQueues(ctx context.Context, err error) bool {
	return errors.Is(err, errUnreachable) || errors.Is(err, verbatim.ErrUnanswered) && isInterrupted(ctx)
}
