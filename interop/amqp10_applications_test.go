//go:build interop

package interop

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"hash/crc32"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	amqp10 "github.com/Azure/go-amqp"
	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/test/known"
	"github.com/drover-mq/drover/test/lab/cluster"
)

var amqp10OnRabbitMQ = flag.Bool("amqp10.rabbitmq", false, "run the AMQP 1.0 applications on RabbitMQ, to see whether a failure is the client's")

func TestAMQP10QpidClientsWorkThroughFaults(t *testing.T) {
	t.Parallel()
	throughFaults(t, "proton", &orderBook{}, startProton)
	// After each of its two reconnections, JMS sends an unanswered order again, which the broker may then have twice.
	throughFaults(t, "jms", &orderBook{resends: 2}, startJava("qpid-jms"))
}

func TestAMQP10GoAndJavaClientsWorkThroughFaults(t *testing.T) {
	t.Parallel()
	throughFaults(t, "go-amqp", &orderBook{}, startGoAMQP)
	throughFaults(t, "rabbitmq-java", &orderBook{}, startJava("rabbitmq-java"))
}

func TestAMQP10SpringBootWorksThroughFaults(t *testing.T) {
	t.Parallel()
	throughFaults(t, "starter-amqp", &orderBook{}, startJava("boot-amqp"))
	throughFaults(t, "starter-amqp-rabbitmq", &orderBook{}, startJava("boot-amqp-rabbitmq"))
}

func TestAMQP10ProtonJ2ReconnectsWhenOneSendMeetsAReset(t *testing.T) {
	resetProtonJ2(t, 1)
}

func TestAMQP10ProtonJ2ReconnectsWhenTwoSendsMeetAReset(t *testing.T) {
	known.Bug(t, "protonj2-hangs-when-it-reconnects", "the new connection stays silent")
	resetProtonJ2(t, 2)
}

func resetProtonJ2(t *testing.T, sends int) {
	command := append(compileJava(t, "boot-amqp", "Reconnect"), startLoneDrover(t).urls[0], fmt.Sprint(sends))
	if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

// An orderer starts an application that sends numbered orders to the exchange "shop", consumes the queue "orders",
// and reports both to the book. It goes on consuming after stopSending.
type orderer func(t *testing.T, url string, book *orderBook) (stopSending func())

func throughFaults(t *testing.T, name string, book *orderBook, start orderer) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		openShop := shopOnDrover
		if *amqp10OnRabbitMQ {
			openShop = shopOnRabbitMQ
		}
		s := openShop(t)
		book.t, book.accepted, book.received = t, map[int]uint32{}, map[int]uint32{}
		stopSending := start(t, s.url, book)
		for _, fault := range s.faults {
			book.awaitRoundTrips()
			fault()
		}
		book.awaitRoundTrips()
		stopSending()
		book.awaitAll()
		eventually(t, "the broker has settled every order", func() bool {
			var q struct{ Messages *int }
			s.api.do(t, "GET /api/queues/%2F/orders", "", &q)
			return q.Messages != nil && *q.Messages == 0
		})
	})
}

// A shop is a broker with the applications' topology, and the faults to inflict on it.
type shop struct {
	url    string
	api    api
	faults []func()
}

func declareShop(t *testing.T, url string) {
	c := dial(t, url)
	c.exchange("shop", "topic", nil)
	c.bound("orders", "shop", "order.*", nil)
	must(t, c.conn.Close())
}

// shopOnDrover kills the queue's leader, drains the application's node, and kills the node that it has moved to.
func shopOnDrover(t *testing.T) shop {
	h := startCluster(t, 5)
	last := h.node(4) // The balancer never gets this far.
	declareShop(t, last.AMQPURL())
	applicationsNode := func() *cluster.Node {
		var connections []struct{ Node string }
		eventually(t, "the application is connected only to one node, which is in service", func() bool {
			apiOf(last).do(t, "GET /api/connections", "", &connections)
			return len(slices.Compact(connections)) == 1 && !h.gone[connections[0].Node]
		})
		return h.named(connections[0].Node)
	}
	return shop{balance(t, h), apiOf(last), []func(){
		func() {
			leader := h.named(h.placement(t, "orders").Leader)
			leader.Kill()
			must(t, leader.Start())
			eventually(t, "the killed node is back", func() bool { return leader.API().Ready(t.Context()) == nil })
		},
		func() {
			h.drain(t, applicationsNode())
			applicationsNode()
		},
		func() { h.kill(applicationsNode()) },
	}}
}

// shopOnRabbitMQ drains last, because Proton does not reconnect after that: RabbitMQ closes with amqp:internal-error.
func shopOnRabbitMQ(t *testing.T) shop {
	r := startRabbitMQ4(t, 1)
	declareShop(t, r.urls[0])
	return shop{r.urls[0], r.api, []func(){
		func() { r.killNode(t) },
		func() { r.nodes[0].ctl(t, "eval", "rabbit_maintenance:drain(), rabbit_maintenance:revive().") },
	}}
}

// An orderBook checks what an application reports. The lines are "accepted NUMBER CHECKSUM",
// "received NUMBER CHECKSUM FLAGGED", and "sent all". A delivery is flagged unless its header says first-acquirer.
type orderBook struct {
	// resends is how often the client library may itself send an order twice.
	resends int

	t *testing.T
	sync.Mutex
	accepted, received map[int]uint32 // checksums, by number
	unflagged          []int          // as they arrived
	repeats            int
	sentAll            bool
}

const orderLines = `^(accepted|received|sent all)`

func (b *orderBook) record(line string) {
	b.Lock()
	defer b.Unlock()
	var number int
	var sum uint32
	var flagged bool
	if line == "sent all" {
		b.sentAll = true
	} else if _, err := fmt.Sscanf(line, "accepted %d %d", &number, &sum); err == nil {
		b.accepted[number] = sum
	} else if _, err := fmt.Sscanf(line, "received %d %d %t", &number, &sum, &flagged); err == nil {
		b.receive(number, sum, flagged)
	} else {
		b.t.Errorf("%q: %v", line, err)
	}
}

func (b *orderBook) receive(number int, sum uint32, flagged bool) {
	earlier, repeat := b.received[number]
	if b.received[number] = sum; repeat {
		b.repeats++
	}
	switch {
	case repeat && sum != earlier:
		b.t.Errorf("order %d came again with another body", number)
	case flagged:
	case !repeat:
		b.unflagged = append(b.unflagged, number)
	case b.resends > 0:
		b.resends--
	default:
		b.t.Errorf("order %d came again, unflagged", number)
	}
}

func (b *orderBook) await(what string, holds func() bool) {
	b.t.Helper()
	eventually(b.t, what, func() bool {
		b.Lock()
		defer b.Unlock()
		return holds()
	})
}

// awaitRoundTrips waits until new orders, large ones among them, have been sent and received.
func (b *orderBook) awaitRoundTrips() {
	b.t.Helper()
	const orders = 50
	b.Lock()
	accepted, unflagged := len(b.accepted)+orders, len(b.unflagged)+orders
	b.Unlock()
	b.await("more orders are accepted", func() bool { return len(b.accepted) >= accepted })
	b.await("more orders arrive unflagged", func() bool { return len(b.unflagged) >= unflagged })
}

func (b *orderBook) awaitAll() {
	b.t.Helper()
	b.await("the application stops sending", func() bool { return b.sentAll })
	b.await("every accepted order has arrived", func() bool {
		for number, want := range b.accepted {
			if got, arrived := b.received[number]; !arrived {
				return false
			} else if got != want {
				b.t.Fatalf("order %d arrived with another body", number)
			}
		}
		inDoubt := func(number int) bool { _, accepted := b.accepted[number]; return !accepted }
		if arrivals := slices.DeleteFunc(slices.Clone(b.unflagged), inDoubt); !slices.IsSorted(arrivals) {
			b.t.Errorf("accepted orders came out of turn: %v", arrivals)
		}
		b.t.Logf("All %d accepted orders arrived, with %d repeats.", len(b.accepted), b.repeats)
		return true
	})
}

func (b *orderBook) run(url, command string) (stopSending func()) {
	p := application{command: command, working: orderLines, wrong: "^wrong", record: b.record}.start(b.t, url)
	return func() { p.stdin.Close() }
}

func startProton(_ *testing.T, url string, book *orderBook) func() {
	return book.run(url, "env PYTHONPATH=$LIB/proton python3 -u clients/amqp10/proton/orders.py")
}

func startJava(project string) orderer {
	return func(t *testing.T, url string, book *orderBook) func() {
		return book.run(url, strings.Join(compileJava(t, project, "Main"), " "))
	}
}

// compileJava returns the command that runs a class of a project.
func compileJava(t *testing.T, project, class string) []string {
	classes := t.TempDir()
	path := classes + ":../out/interop/" + project + "/*"
	const quickStart = "-XX:TieredStopAtLevel=1"
	javac := exec.Command("javac", "-J"+quickStart, "-proc:none", "-cp", path, "-d", classes, "clients/amqp10/Orders.java", "clients/amqp10/"+project+"/"+class+".java")
	javac.Stderr = t.Output()
	must(t, javac.Run())
	return []string{"java", quickStart, "-cp", path, class}
}

// startGoAMQP runs in the test's process. The library has no recovery of its own.
func startGoAMQP(t *testing.T, url string, book *orderBook) func() {
	app := &goOrderer{book: book}
	var running sync.WaitGroup
	running.Go(func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			t.Log("disconnected:", app.work(ctx, url))
		}
	})
	t.Cleanup(running.Wait)
	return func() { app.stop.Store(true) }
}

type goOrderer struct {
	book *orderBook
	sent int
	stop atomic.Bool
}

func (a *goOrderer) work(ctx context.Context, url string) error {
	conn, err := amqp10.Dial(ctx, url, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	session, err := conn.NewSession(ctx, nil)
	if err != nil {
		return err
	}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return a.send(ctx, session) })
	both.Go(func() error { return a.receive(ctx, session) })
	return both.Wait()
}

func (a *goOrderer) send(ctx context.Context, session *amqp10.Session) error {
	sender, err := session.NewSender(ctx, "/exchanges/shop/order.new", nil)
	if err != nil {
		return err
	}
	for ; !a.stop.Load(); time.Sleep(10 * time.Millisecond) {
		a.sent++
		body := bytes.Repeat(fmt.Appendf(nil, "%07d ", a.sent), 4)
		if a.sent%16 == 0 {
			body = bytes.Repeat(body, 10_000)
		}
		order := &amqp10.Message{Header: &amqp10.MessageHeader{Durable: true}, Data: [][]byte{body}, ApplicationProperties: map[string]any{"number": a.sent}}
		outcome, err := outcomeOf(ctx, sender, order)
		if err != nil {
			return err
		}
		if _, accepted := outcome.(*amqp10.StateAccepted); accepted {
			a.book.record(fmt.Sprintln("accepted", a.sent, crc32.ChecksumIEEE(body)))
		}
	}
	a.book.record("sent all")
	return nil
}

func outcomeOf(ctx context.Context, sender *amqp10.Sender, m *amqp10.Message) (amqp10.DeliveryState, error) {
	receipt, err := sender.SendWithReceipt(ctx, m, nil)
	if err != nil {
		return nil, err
	}
	return receipt.Wait(ctx)
}

func (a *goOrderer) receive(ctx context.Context, session *amqp10.Session) error {
	receiver, err := session.NewReceiver(ctx, "/queues/orders", &amqp10.ReceiverOptions{Credit: 10})
	for err == nil {
		var order *amqp10.Message
		if order, err = receiver.Receive(ctx, nil); err == nil {
			flagged := order.Header == nil || !order.Header.FirstAcquirer
			a.book.record(fmt.Sprintln("received", order.ApplicationProperties["number"], crc32.ChecksumIEEE(order.GetData()), flagged))
			err = receiver.AcceptMessage(ctx, order)
		}
	}
	return err
}
