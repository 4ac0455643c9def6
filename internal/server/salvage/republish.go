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
	// Window is how many messages are sent before their confirms are awaited. Zero means one. A queue that
	// refuses a message may take those behind it, so a larger window can reorder them, and another attempt repeats them.
	Window int
}

// Republish sends each message of a salvage file to its queue, through the default
// exchange and in order. One that was waiting for a delay goes to its exchange, and waits anew. It stops at the first failure. It returns how many of the file's
// first messages are confirmed, which are the ones to skip in another attempt.
func Republish(ctx context.Context, file io.Reader, skip int, to Destination) (confirmed int, err error) {
	to.Window = max(to.Window, 1)
	p := publisher{to: to, confirmed: skip}
	defer p.close()
	lines := json.NewDecoder(file)
	for line := 1; lines.More(); line++ {
		var m Message
		if err := lines.Decode(&m); err != nil {
			err = errors.Join(fmt.Errorf("message %d: %w", line, err), p.settle(ctx))
			return p.confirmed, err
		}
		if line <= skip {
			continue
		}
		m.restoreAddress()
		if err := p.publish(ctx, &m); err != nil {
			return p.confirmed, err
		}
	}
	err = p.settle(ctx)
	return p.confirmed, err
}

// publisher has a connection to one vhost at a time.
type publisher struct {
	to           Destination
	vhost, queue string
	conn         *amqp091.Connection
	channel      *amqp091.Channel
	returned     chan amqp091.Return
	closed       chan *amqp091.Error

	unconfirmed []*amqp091.DeferredConfirmation
	confirmed   int
}

func (p *publisher) publish(ctx context.Context, m *Message) error {
	vhost, queue := m.VHost, cmp.Or(p.to.Queue, m.Queue)
	if p.to.Queue != "" {
		vhost = ""
	}
	if queue != p.queue || vhost != p.vhost || len(p.unconfirmed) == p.to.Window || queue == "" {
		if err := p.settle(ctx); err != nil {
			return err
		}
	}
	if err := p.open(vhost, queue); err != nil {
		return err
	}
	exchange, key := "", queue
	delayed, waits := strings.CutPrefix(queue, meta.DelayQueuePrefix)
	if waits {
		exchange, key = delayed, m.RoutingKey
	}
	capabilities, _ := p.conn.Properties["capabilities"].(amqp091.Table)
	publishing, err := toPublishing(m, waits, capabilities[amqp.OriginField] == true)
	if err != nil {
		return err
	}
	confirm, err := p.channel.PublishWithDeferredConfirmWithContext(ctx, exchange, key, true, false, publishing)
	if err != nil {
		return cmp.Or(p.settle(ctx), err) // An earlier message may have closed the channel.
	}
	p.unconfirmed = append(p.unconfirmed, confirm)
	return nil
}

// open connects to a vhost, or to the URL's if that is empty, and checks that a queue exists, or the exchange whose delays it holds.
func (p *publisher) open(vhost, queue string) (err error) {
	if queue == "" {
		return errors.New("a message's queue is not known: name one with --queue")
	}
	if p.conn == nil || vhost != p.vhost {
		p.close()
		if p.conn, _, err = verbatim.Dial(p.to.URL, amqp091.Config{Vhost: vhost}, dialPatience); err != nil {
			return err
		}
		if p.channel, err = p.conn.Channel(); err != nil {
			return err
		}
		p.vhost, p.queue = vhost, ""
		p.returned = p.channel.NotifyReturn(make(chan amqp091.Return, p.to.Window))
		p.closed = p.channel.NotifyClose(make(chan *amqp091.Error, 1))
		err = p.channel.Confirm(false)
	}
	if err == nil && queue != p.queue {
		p.queue = queue
		if exchange, delays := strings.CutPrefix(queue, meta.DelayQueuePrefix); delays {
			return withDelayAdvice(p.channel.ExchangeDeclarePassive(exchange, routing.Delayed, true, false, false, false, nil), queue)
		}
		_, err = p.channel.QueueDeclarePassive(queue, true, false, false, false, nil)
	}
	return err
}

// settle waits for the confirms of all that was sent.
func (p *publisher) settle(ctx context.Context) error {
	for _, confirm := range p.unconfirmed {
		acked, err := confirm.WaitContext(ctx)
		switch {
		case err != nil:
			return err
		case !acked || len(p.returned) > 0:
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
		_ = p.conn.Close() // All that counts has been confirmed.
	}
}

// toPublishing leaves out the user ID, which a broker accepts only from that user. The exchange and the keys decide where
// the message goes if it dies, so they are kept. A broker that does not take an origin would route by CC and BCC again.
func toPublishing(m *Message, unrouted, takesOrigin bool) (amqp091.Publishing, error) {
	p, err := amqp.ParseProperties(m.Header)
	delete(p.Headers, amqp.OriginField)
	hidden, hasHidden := p.Headers[routing.KeptBCC]
	_, hasCopies := p.Headers[routing.CC]
	switch sentDirectly := m.Exchange == "" && m.RoutingKey == m.Queue && !hasCopies && !hasHidden; {
	case unrouted && hasHidden:
		p.Headers[routing.BCC] = hidden
	case unrouted:
	case sentDirectly || !takesOrigin:
		delete(p.Headers, routing.CC)
		delete(p.Headers, routing.BCC)
	default:
		if p.Headers == nil {
			p.Headers = amqp.Table{}
		}
		p.Headers[amqp.OriginField], p.Headers[amqp.RestoreField] = []any{m.Exchange, m.RoutingKey}, true
	}
	p.UserID = ""
	return verbatim.Publishing(p.Encode(), m.Body), err
}
