package abuse

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/observe"
)

const (
	publishPeriod = 20 * time.Millisecond
	probePeriod   = 200 * time.Millisecond
	// newcomers is how many users log in for the first time, at even intervals of a flood.
	newcomers        = 3
	newcomerPassword = "a newcomer's password"
)

// bystander is an ordinary application, and an ordinary monitor, on every node.
type bystander struct {
	stopping chan struct{}
	running  sync.WaitGroup

	mu      sync.Mutex
	verdict Verdict
}

// errand is all that a bystander needs to know.
type errand struct {
	Nodes     []target
	Newcomers []string // users that have never logged in
	Duration  time.Duration
}

// target has a node's URLs. Only AMQPURL has a login.
type target struct{ Name, AMQPURL, AMQP, HTTP string }

// startBystander returns once it is at work. Its stop may be called once.
func (s *Stage) startBystander(ctx context.Context) (stop func() Verdict, err error) {
	e := errand{Duration: s.config.Duration}
	for _, n := range s.serving() {
		e.Nodes = append(e.Nodes, target{n.Name, n.AMQPURL(), s.Scheme("amqp") + "://" + n.AMQPAddress(), s.Scheme("http") + "://" + n.HTTPAddress()})
	}
	for i := range newcomers {
		e.Newcomers = append(e.Newcomers, fmt.Sprintf("newcomer-%d-%d", s.acts, i))
		if err := s.addUser(ctx, e.Newcomers[i], newcomerPassword, "/"); err != nil {
			return nil, err
		}
	}
	if command := s.config.Bystander; command != nil {
		return e.startProcess(exec.CommandContext(ctx, command[0], command[1:]...))
	}
	return e.start(ctx)
}

// startProcess speaks with a process that runs Bystand.
func (e errand) startProcess(cmd *exec.Cmd) (stop func() Verdict, _ error) {
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, err
	}
	answers := json.NewDecoder(out)
	if err := errors.Join(json.NewEncoder(in).Encode(e), answers.Decode(new(bool))); err != nil {
		return nil, fmt.Errorf("the bystander did not start: %w", errors.Join(err, in.Close(), cmd.Wait()))
	}
	return func() (v Verdict) {
		if err := errors.Join(in.Close(), answers.Decode(&v), cmd.Wait()); err != nil {
			v.Broken = append(v.Broken, "the bystander failed: "+err.Error())
		}
		return v
	}, nil
}

// Bystand is the main function of Config.Bystander. It works until its input ends.
func Bystand(ctx context.Context, in io.Reader, out io.Writer) error {
	var e errand
	if err := json.NewDecoder(in).Decode(&e); err != nil {
		return err
	}
	stop, err := e.start(ctx)
	if err != nil {
		return err
	}
	answers := json.NewEncoder(out)
	err = answers.Encode(true)
	_, _ = io.Copy(io.Discard, in)
	return errors.Join(err, answers.Encode(stop()))
}

func (e errand) start(ctx context.Context) (stop func() Verdict, _ error) {
	b := &bystander{stopping: make(chan struct{})}
	for _, n := range e.Nodes {
		if err := b.startApplication(ctx, n); err != nil {
			b.stop()
			return nil, err
		}
		b.running.Go(func() { b.every(probePeriod, func() { b.probe(ctx, n) }) })
	}
	for i, user := range e.Newcomers {
		b.running.Go(func() {
			select {
			case <-time.After(e.Duration * time.Duration(i+1) / (newcomers + 1)):
			case <-b.stopping:
			}
			b.logIn(e.Nodes[0], user)
		})
	}
	return b.stop, nil
}

func (b *bystander) stop() Verdict {
	close(b.stopping)
	b.running.Wait()
	return b.verdict
}

func (b *bystander) every(period time.Duration, f func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			f()
		case <-b.stopping:
			return
		}
	}
}

// note records how long something took, and that it failed, if it did.
func (b *bystander) note(worst *time.Duration, began time.Time, err error) {
	const brokenMax = 5
	b.mu.Lock()
	defer b.mu.Unlock()
	*worst = max(*worst, time.Since(began))
	if err != nil && len(b.verdict.Broken) < brokenMax {
		b.verdict.Broken = append(b.verdict.Broken, "the bystander: "+err.Error())
	}
}

// startApplication publishes through an exchange without waiting for confirms, and consumes.
func (b *bystander) startApplication(ctx context.Context, n target) error {
	conn, err := amqp.DialTLS(n.AMQPURL, observe.AnyCertificate())
	if err != nil {
		return err
	}
	queue := "bystander-" + n.Name
	ch, deliveries, err := subscribe(conn, queue)
	if err != nil {
		conn.Close()
		return err
	}
	b.running.Go(func() {
		defer conn.Close()
		var confirming sync.WaitGroup
		b.every(publishPeriod, func() {
			began := time.Now()
			d, err := ch.PublishWithDeferredConfirm("amq.direct", queue, false, false, amqp.Publishing{Body: make([]byte, 1024)})
			confirming.Go(func() {
				if err == nil {
					err = awaitMessage(ctx, d, func() { b.note(&b.verdict.Confirm, began, nil) }, deliveries)
				}
				b.note(new(time.Duration), began, err)
			})
		})
		confirming.Wait()
	})
	return nil
}

func subscribe(conn *amqp.Connection, queue string) (*amqp.Channel, <-chan amqp.Delivery, error) {
	ch, err := conn.Channel()
	if err != nil {
		return nil, nil, err
	}
	_, err = ch.QueueDeclare(queue, true, false, false, false, nil)
	if err := errors.Join(err, ch.QueueBind(queue, queue, "amq.direct", false, nil), ch.Confirm(false)); err != nil {
		return nil, nil, err
	}
	deliveries, err := ch.Consume(queue, "", true, false, false, false, nil)
	return ch, deliveries, err
}

// awaitMessage waits for a confirm, and then for one delivery.
func awaitMessage(ctx context.Context, d *amqp.DeferredConfirmation, confirmed func(), deliveries <-chan amqp.Delivery) error {
	ok, err := d.WaitContext(ctx)
	if !ok {
		return errors.Join(errors.New("a publish was not confirmed"), err)
	}
	confirmed()
	select {
	case _, ok = <-deliveries:
	case <-ctx.Done():
		ok = false
	}
	if !ok {
		return errors.New("a message was not delivered")
	}
	return nil
}

func (b *bystander) logIn(n target, user string) {
	login := []amqp.Authentication{&amqp.PlainAuth{Username: user, Password: newcomerPassword}}
	began := time.Now()
	conn, err := amqp.DialConfig(n.AMQP, amqp.Config{SASL: login, TLSClientConfig: observe.AnyCertificate()})
	b.note(&b.verdict.Login, began, err)
	if err == nil {
		conn.Close()
	}
}

// prober makes a new connection for each request, as a load balancer does.
var prober = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: observe.AnyCertificate()}}

// probe requires an answer. A node that is short of processor time may rightly say that it is not ready.
func (b *bystander) probe(ctx context.Context, n target) {
	for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
		began := time.Now()
		status, body, err := get(ctx, n.HTTP+path)
		if err == nil && status != http.StatusOK && path != "/readyz" {
			err = fmt.Errorf("%s of %s answered %d", path, n.Name, status)
		}
		b.note(&b.verdict.Probe, began, err)
		b.noteHeap(body)
	}
}

func (b *bystander) noteHeap(metrics string) {
	var live float64
	_, text, _ := strings.Cut(metrics, "\ngo_gc_heap_live_bytes ")
	fmt.Sscan(text, &live) // Other pages have none.
	b.mu.Lock()
	defer b.mu.Unlock()
	b.verdict.LiveBytes = max(b.verdict.LiveBytes, int64(live))
}

func get(ctx context.Context, url string) (status int, body string, _ error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	answer, err := prober.Do(r)
	if err != nil {
		return 0, "", err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return answer.StatusCode, string(text), err
}
