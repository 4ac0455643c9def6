package salvage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/rabbitmq/amqp091-go"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/amqp/verbatim"
	"github.com/drover-mq/drover/internal/control/meta"
)

const dialPatience = 30 * time.Second

// Destination says where Republish sends messages.
type Destination struct {
	// URL is an AMQP one. Each message's own vhost takes the place of the URL's.
	URL string
	// Queue, if set, takes the place of each message's own, and then the URL's vhost counts.
	Queue string
	// Window is how many messages are sent before their confirms are awaited. Zero means one. Another broker's queue that
	// refuses a message may take those behind it, so a larger window can reorder them, and another attempt repeats them.
	Window int
	// AllowNewTTL lets every message take the TTL of the queue that it goes to.
	AllowNewTTL bool
	// AllowDrops sends messages to a broker other than Drover, whose queues may then drop them, or others.
	AllowDrops bool
}

// Republish sends each message of a salvage file to its queue, through the default
// exchange and in order. One that was waiting for a delay goes to its exchange, and waits anew. It stops at the first failure. It returns how many of the file's
// first messages are confirmed, which are the ones to skip in another attempt.
func Republish(ctx context.Context, file io.Reader, skip int, to Destination) (confirmed int, err error) {
	to.Window = max(to.Window, 1)
	p := publisher{to: to, confirmed: skip}
	defer p.close()
	lines := json.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	line := 1
	for ; ; line++ {
		var m struct {
			Message
			Headers json.RawMessage `json:"headers"` // They are only for people, and may be no valid table.
		}
		if err := lines.Decode(&m); err == io.EOF {
			break
		} else if err != nil {
			err = errors.Join(fmt.Errorf("message %d: %w", line, err), p.settle())
			return p.confirmed, err
		}
		if line <= skip {
			continue
		}
		m.restoreAddress()
		if err := p.publish(ctx, &m.Message); err != nil {
			return p.confirmed, err
		}
	}
	if skip >= line {
		return line - 1, fmt.Errorf("the file has only %d messages", line-1)
	}
	err = p.settle()
	return p.confirmed, err
}

// publisher has a connection to one vhost at a time.
type publisher struct {
	to           Destination
	vhost, queue string
	conn         *verbatim.Conn
	capabilities amqp091.Table
	channel      *verbatim.Channel
	returned     <-chan amqp091.Return
	closed       <-chan *amqp091.Error

	unconfirmed []*amqp091.DeferredConfirmation
	confirmed   int
	returns     verbatim.Returns
}

func (p *publisher) publish(ctx context.Context, m *Message) error {
	if ctx.Err() != nil { // What is under way is settled first, so that the count is exact.
		return cmp.Or(p.settle(), ctx.Err())
	}
	vhost, queue := m.VHost, cmp.Or(p.to.Queue, m.Queue)
	if p.to.Queue != "" {
		vhost = ""
	}
	if queue != p.queue || vhost != p.vhost || len(p.unconfirmed) == p.to.Window || queue == "" {
		if err := p.settle(); err != nil {
			return err
		}
	}
	if err := p.open(ctx, vhost, queue); err != nil {
		return err
	}
	exchange, key := "", queue
	delayed, waits := strings.CutPrefix(queue, meta.DelayQueuePrefix)
	if waits {
		exchange, key = delayed, m.RoutingKey
	}
	header, body, err := p.content(m, waits)
	if err != nil {
		return errors.Join(fmt.Errorf("message %d: %w", p.confirmed+len(p.unconfirmed)+1, err), p.settle())
	}
	confirm, err := p.channel.Publish(exchange, key, verbatim.Publishing(header, body))
	if err != nil {
		return cmp.Or(p.settle(), err) // An earlier message may have closed the channel.
	}
	p.unconfirmed = append(p.unconfirmed, confirm)
	return nil
}

// open connects to a vhost, or to the URL's if that is empty, and checks that a queue exists, or the exchange whose delays it holds.
func (p *publisher) open(ctx context.Context, vhost, queue string) (err error) {
	if queue == "" {
		return errors.New("a message's queue is not known: name one with --queue")
	}
	if p.conn == nil || vhost != p.vhost {
		p.close()
		if p.conn, err = verbatim.Connect(ctx.Done(), p.to.URL, amqp091.Config{Vhost: vhost}, dialPatience); err != nil {
			return err
		}
		p.capabilities, _ = p.conn.Properties()["capabilities"].(amqp091.Table)
		if err := p.checkBroker(); err != nil {
			return err
		}
		if p.channel, err = p.conn.Channel(); err != nil {
			return err
		}
		p.vhost, p.queue = vhost, ""
		p.closed, p.returned = p.channel.Watch(p.to.Window)
		err = p.channel.Confirm()
	}
	if err == nil && queue != p.queue {
		p.queue = queue
		if exchange, delays := strings.CutPrefix(queue, meta.DelayQueuePrefix); delays {
			return withDelayAdvice(p.channel.LookForExchange(exchange, routing.Delayed), queue)
		}
		_, err = p.channel.Look(queue, amqp091.Table{amqp.MoveField: true})
	}
	return err
}

// settle waits for the confirms of all that was sent.
func (p *publisher) settle() error {
	for _, confirm := range p.unconfirmed {
		acked, err := p.channel.Await(confirm)
		if err != nil {
			return err
		}
		if p.returns.Take(p.returned); !acked || p.returns.Unroutable > 0 {
			return p.refusal()
		}
		p.confirmed++
	}
	p.unconfirmed = nil
	return nil
}

// refusal explains why the first message that is not confirmed was not taken.
func (p *publisher) refusal() error {
	err := fmt.Errorf("queue %q did not take message %d", p.queue, p.confirmed+1)
	if len(p.closed) > 0 {
		err = fmt.Errorf("%w: %w", err, <-p.closed)
	} else if p.returns.Full > 0 {
		err = fmt.Errorf("%w: it is at its max-length or max-length-bytes. Consume from it, or raise the limit", err)
	}
	return withDelayAdvice(err, p.queue)
}

// withDelayAdvice is for an exchange that no client can publish to, such as an internal one.
func withDelayAdvice(err error, queue string) error {
	if err == nil || !strings.HasPrefix(queue, meta.DelayQueuePrefix) {
		return err
	}
	return fmt.Errorf("%w. Its messages go to its exchange; if that cannot take them, move their lines to another file, and republish that with --queue", err)
}

func (p *publisher) close() {
	if p.conn != nil {
		p.conn.Close()
	}
}

func (p *publisher) can(capability string) bool { return p.capabilities[capability] == true }

// checkBroker refuses one that could drop a message unasked.
func (p *publisher) checkBroker() error {
	switch {
	case p.can(amqp.EnvelopeField):
		return nil
	case p.can(amqp.OriginField):
		return errors.New("the node runs an older release, which could drop these messages. Upgrade its cluster, and run `drover upgrade finalize` first")
	case !p.to.AllowDrops:
		return errors.New("this broker is not Drover, and AMQP does not show its queues' settings. A TTL, an expiry or a length limit there " +
			"could drop these messages, or others. Add --allow-drops if its queues have none, or if you accept that")
	}
	return nil
}

// content returns what to publish for a message. Drover stores it as it was, with the exchange and the keys
// that decide where it goes if it dies. isRouted says that it goes through its delayed exchange.
func (p *publisher) content(m *Message, isRouted bool) (amqp.Header, []byte, error) {
	h := amqp.Header(m.Header)
	properties, err := amqp.ParseProperties(h)
	if err != nil {
		return nil, nil, err
	}
	if max(len(m.Exchange), len(m.RoutingKey), len(m.DiedIn)) > amqp.ShortStringMax {
		return nil, nil, fmt.Errorf("its exchange, routing key or died_in has over %d bytes", amqp.ShortStringMax)
	}
	isDrover := p.can(amqp.EnvelopeField)
	if properties.UserID != "" && !isDrover { // That broker accepts it only from that user.
		properties.UserID = ""
		h = properties.Encode()
	}
	if hidden, has := h.Field(routing.KeptBCC); has && isRouted {
		h = h.WithoutField(routing.KeptBCC).WithField(routing.BCC, hidden)
	}
	if h = h.WithoutField(amqp.OriginField); !isDrover && !isRouted { // It would route by these again.
		h = h.WithoutField(routing.CC).WithoutField(routing.BCC)
	}
	if !isDrover {
		return h, m.Body, nil
	}
	moved := amqp.Moved{Flags: amqp.MayRepeat, DiedIn: m.DiedIn, Exchange: m.Exchange, Key: m.RoutingKey, Header: h, Body: m.Body}
	if len(p.unconfirmed) > 0 {
		moved.Flags |= amqp.FollowsLast
	}
	if keeps, secondsLeft := p.keepsItsTTL(m); keeps {
		moved.Flags, moved.TTLSecondsLeft = moved.Flags|amqp.OutlivesTTL, secondsLeft
	}
	header, body := moved.Wrap()
	return header, body, nil
}

// keepsItsTTL keeps a message from expiring sooner than in its own queue. Another queue's TTL may be meant for it, as that of a retry queue is.
func (p *publisher) keepsItsTTL(m *Message) (keeps bool, secondsLeft uint32) {
	switch isOwnQueue := p.to.Queue == "" || p.to.Queue == m.Queue; {
	case p.to.AllowNewTTL:
	case m.OutlivesTTL:
		return true, m.TTLSecondsLeft
	case isOwnQueue && (m.HasNoTTL || m.OwnTTLSeconds > 0):
		return true, m.OwnTTLSeconds
	}
	return false, 0
}
