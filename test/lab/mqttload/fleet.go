// Package mqttload loads any MQTT broker with a fleet of persistent sessions, and checks that each acknowledged command
// reaches its device, in order, and with DUP if it comes again.
package mqttload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/test/lab/history"
)

const (
	// workers is how many devices connect at once.
	workers = 512
	// window bounds a publisher's commands that have no PUBACK.
	window      = 256
	redialPause = 100 * time.Millisecond
	// quietMax is how long the end of a run waits for a command.
	quietMax = time.Minute
)

// Spec describes a fleet and its traffic.
type Spec struct {
	// The first Connected of the Sessions stay connected.
	Sessions, Connected int
	// Rate is of all publishers together. Zero is as fast as they are answered.
	Publishers, Rate, BodyBytes int
	// OfflinePercent of the commands are for the other sessions.
	OfflinePercent int
}

// Fleet is the devices and the publishers.
type Fleet struct {
	Spec
	nodes       []*url.URL
	ledger      ledger
	connections atomic.Int64 // that publishers have made
	online      atomic.Int64
	running     sync.WaitGroup
}

// New takes the URLs of the broker's nodes, with a login.
func New(s Spec, nodes []*url.URL) *Fleet {
	s.Connected = min(s.Connected, s.Sessions)
	return &Fleet{Spec: s, nodes: nodes, ledger: ledger{unseen: map[int]int{}}}
}

func idOf(device int) string    { return fmt.Sprintf("device-%07d", device) }
func topicOf(device int) string { return "fleet/" + idOf(device) + "/cmd" }

// connect tries one node after another, until it succeeds or ctx ends.
func (f *Fleet) connect(ctx context.Context, device int, id string, isClean bool) (*client, error) {
	for node := rand.IntN(len(f.nodes)); ; node++ {
		c, err := dial(ctx, f.nodes[node%len(f.nodes)], device, id, isClean)
		if err == nil {
			return c, nil
		}
		select {
		case <-ctx.Done():
			return nil, errors.Join(err, ctx.Err())
		case <-time.After(redialPause):
		}
	}
}

func eachDevice(ctx context.Context, devices []int, do func(ctx context.Context, device int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i := 0; i < len(devices) && ctx.Err() == nil; i++ {
		group.Go(func() error { return do(ctx, devices[i]) })
	}
	return group.Wait()
}

func upTo(count int) []int {
	devices := make([]int, count)
	for i := range devices {
		devices[i] = i
	}
	return devices
}

// Enrol has each device connect, subscribe and disconnect.
func (f *Fleet) Enrol(ctx context.Context) error {
	return eachDevice(ctx, upTo(f.Sessions), func(ctx context.Context, device int) error {
		c, err := dial(ctx, f.nodes[device%len(f.nodes)], device, idOf(device), false)
		if err != nil {
			return fmt.Errorf("%s: %w", idOf(device), err)
		}
		defer c.disconnect()
		return c.subscribe(topicOf(device) + "/#")
	})
}

func (f *Fleet) resume(ctx context.Context, device int) (*client, error) {
	c, err := f.connect(ctx, device, idOf(device), false)
	if err == nil && !c.isPresent {
		f.ledger.mu.Lock()
		defer f.ledger.mu.Unlock()
		f.ledger.violate(history.Lost, device, "its session is gone")
	}
	return c, err
}

// Connect returns once the devices that stay connected are. They connect again whenever they must, until ctx ends.
func (f *Fleet) Connect(ctx context.Context) error {
	return eachDevice(ctx, upTo(f.Connected), func(_ context.Context, device int) error {
		c, err := f.resume(ctx, device)
		f.running.Go(func() {
			for c != nil {
				f.online.Add(1)
				_ = c.receive(func(m *packets.PublishPacket) bool { // It ends only by failing.
					f.ledger.noteDelivery(device, m.Payload, m.Dup)
					return false
				})
				f.online.Add(-1)
				c.close()
				c, _ = f.resume(ctx, device)
			}
		})
		return err
	})
}

// Online counts the devices that are connected.
func (f *Fleet) Online() int { return int(f.online.Load()) }

// Delivered counts the commands that have come.
func (f *Fleet) Delivered() int { return f.ledger.delivered() }

// Waits returns, in order, how long the commands that were due in some period waited for their PUBACKs, and how many got none.
func (f *Fleet) Waits(from, to time.Time) (waits []time.Duration, unanswered int) {
	waits, unanswered = f.ledger.waits(from, to)
	slices.Sort(waits)
	return waits, unanswered
}

// Publish sends commands until stop is closed, and returns when those have been answered. It repeats none.
func (f *Fleet) Publish(ctx context.Context, stop <-chan struct{}) {
	var publishing sync.WaitGroup
	for i := range f.Publishers {
		p := &publisher{Fleet: f, stop: stop, dueAt: time.Now(), random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
		p.busy = rand.NewZipf(p.random, 1.1, 10, uint64(max(f.Connected, 1)-1))
		publishing.Go(func() {
			for !p.hasStopped() {
				c, err := f.connect(ctx, i, fmt.Sprint("centre-", i), true)
				if err != nil {
					return
				}
				p.run(c)
			}
		})
	}
	publishing.Wait()
}

type publisher struct {
	*Fleet
	stop   <-chan struct{}
	dueAt  time.Time
	random *rand.Rand
	busy   *rand.Zipf // A few devices get far more than the rest.
}

func (p *publisher) hasStopped() bool {
	select {
	case <-p.stop:
		return true
	default:
		return false
	}
}

func (p *publisher) draw() (device int) {
	if offline := p.Sessions - p.Connected; offline > 0 && (p.Connected == 0 || p.random.IntN(100) < p.OfflinePercent) {
		return p.Connected + p.random.IntN(offline)
	}
	return int(p.busy.Uint64())
}

// run uses one connection, until that fails or the publisher stops.
func (p *publisher) run(c *client) {
	defer c.close()
	// A command's identifier is its place among these, counted from 1.
	var numbers [window]atomic.Int64
	free, failed, connection := make(chan uint16, window), make(chan struct{}), int(p.connections.Add(1))
	for id := range uint16(window) {
		free <- id + 1
	}
	go func() {
		defer close(failed)
		for packet, err := packets.ReadPacket(c.in); err == nil; packet, err = packets.ReadPacket(c.in) {
			id := packet.Details().MessageID
			p.ledger.noteAck(int(numbers[id-1].Load()))
			free <- id
		}
	}()
	for answered := 0; answered < window; {
		if len(free) == 0 || time.Until(p.dueAt) > 0 {
			_ = c.out.Flush() // If that fails, so does the reader.
			time.Sleep(time.Until(p.dueAt))
		}
		select {
		case <-failed:
			return
		case id := <-free:
			if p.hasStopped() {
				answered++
				continue
			}
			device := p.draw()
			number, body := p.ledger.add(command{device: device, connection: connection, dueAt: p.nextDue()}, p.BodyBytes)
			numbers[id-1].Store(int64(number))
			_ = (&packets.PublishPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Publish, Qos: 1}, MessageID: id, TopicName: topicOf(device), Payload: body}).Write(c.out)
		}
	}
}

func (p *publisher) nextDue() (dueAt time.Time) {
	if p.Rate == 0 {
		return time.Now()
	}
	dueAt, p.dueAt = p.dueAt, p.dueAt.Add(time.Second*time.Duration(p.Publishers)/time.Duration(p.Rate))
	return dueAt
}

// Finish follows Publish. The offline devices fetch their commands, and the others get their time.
func (f *Fleet) Finish(ctx context.Context) ([]history.Violation, error) {
	offline := slices.DeleteFunc(f.ledger.owed(), func(device int) bool { return device < f.Connected })
	err := eachDevice(ctx, offline, func(ctx context.Context, device int) error {
		ctx, cancel := context.WithTimeout(ctx, quietMax)
		defer cancel()
		for isEnough := false; !isEnough; {
			c, err := f.resume(ctx, device)
			if err != nil {
				return nil // Its commands count as lost.
			}
			_ = c.receive(func(m *packets.PublishPacket) bool {
				isEnough = f.ledger.noteDelivery(device, m.Payload, m.Dup)
				return isEnough
			})
			c.disconnect()
		}
		return nil
	})
	for before, heardAt := -1, time.Now(); len(f.ledger.owed()) > 0 && time.Since(heardAt) < quietMax && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if now := f.Delivered(); now != before {
			before, heardAt = now, time.Now()
		}
	}
	return f.ledger.judge(), errors.Join(err, ctx.Err())
}

// Wait returns once the devices have seen the end of Connect's context.
func (f *Fleet) Wait() { f.running.Wait() }
