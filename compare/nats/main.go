// Command load saturates a NATS JetStream cluster the way drover-lab saturates
// an AMQP one: a closed loop of 1 KiB random bodies, spread evenly over
// work-queue streams of three replicas, each delivery acknowledged singly.
// It counts messages, and unlike drover-lab does not check them.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

var (
	urls        = flag.String("urls", nats.DefaultURL, "the servers, with commas between them")
	prefix      = flag.String("prefix", "lab", "begins the streams' names")
	streams     = flag.Int("streams", 1, "how many streams")
	connections = flag.Int("connections", 12, "half publish, half consume")
	window      = flag.Int("window", 1024, "unconfirmed messages per publishing connection")
	prefetch    = flag.Int("prefetch", 256, "messages that a consumer pulls ahead")
	warmUp      = flag.Duration("warm-up", 3*time.Second, "load before measuring")
	steady      = flag.Duration("steady", 10*time.Second, "how long to measure")
)

const bodyBytes = 1 << 10

var (
	began              = time.Now()
	measuring          atomic.Bool
	delivered, refused atomic.Int64
)

func main() {
	flag.Parse()
	half := *connections / 2
	declare()
	for i := range half {
		consume(connect(i), share(i, half))
	}
	publishers := make([]publisher, half)
	for i := range publishers {
		publishers[i].start(connect(i), share(i, half))
	}

	time.Sleep(*warmUp)
	fmt.Println("measuring") // The caller reads the servers' CPU time at each line.
	measuring.Store(true)
	time.Sleep(*steady)
	measuring.Store(false)

	var all []time.Duration
	for i := range publishers {
		publishers[i].mu.Lock()
		all = append(all, publishers[i].latencies...)
	}
	if len(all) == 0 {
		log.Fatal("nothing was confirmed")
	}
	slices.Sort(all)
	fmt.Printf("before_rate=%.0f before_delivery_rate=%.0f before_p50_ms=%.1f before_p99_ms=%.1f before_nacks=%d\n",
		float64(len(all))/steady.Seconds(), float64(delivered.Load())/steady.Seconds(),
		all[len(all)/2].Seconds()*1000, all[len(all)*99/100].Seconds()*1000, refused.Load())
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func connect(i int) *nats.Conn {
	all := strings.Split(*urls, ",")
	return must(nats.Connect(all[i%len(all)]))
}

// share names the streams of connection i of n. If streams are few, they are shared.
func share(i, n int) (names []string) {
	for s := i % *streams; s < *streams; s += n {
		names = append(names, fmt.Sprintf("%s-%06d", *prefix, s))
	}
	return names
}

func declare() {
	const workers = 32
	js := must(jetstream.New(connect(0)))
	var wg sync.WaitGroup
	for i := range min(workers, *streams) {
		wg.Go(func() {
			for _, name := range share(i, workers) {
				retry(func(ctx context.Context) error { return declareOne(ctx, js, name) })
			}
		})
	}
	wg.Wait()
}

func declareOne(ctx context.Context, js jetstream.JetStream, name string) error {
	stream, err := js.CreateStream(ctx, jetstream.StreamConfig{
		Name: name, Replicas: 3, Storage: jetstream.FileStorage, Retention: jetstream.WorkQueuePolicy,
	})
	if err != nil {
		return err
	}
	_, err = stream.CreateConsumer(ctx, jetstream.ConsumerConfig{
		Durable: "work", AckPolicy: jetstream.AckExplicitPolicy, MaxAckPending: -1, AckWait: 5 * time.Minute,
	})
	return err
}

// retry rides out the elections of a new cluster.
func retry(try func(context.Context) error) {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		err := try(ctx)
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			log.Fatal(err)
		}
	}
}

func consume(conn *nats.Conn, names []string) {
	js := must(jetstream.New(conn))
	for _, name := range names {
		retry(func(ctx context.Context) error {
			consumer, err := js.Consumer(ctx, name, "work")
			if err != nil {
				return err
			}
			_, err = consumer.Consume(func(m jetstream.Msg) {
				if m.Ack() == nil && measuring.Load() {
					delivered.Add(1)
				}
			}, jetstream.PullMaxMessages(*prefetch))
			return err
		})
	}
}

// publisher keeps a window of messages unconfirmed. Each one's reply subject
// ends in the time at which it was sent.
type publisher struct {
	mu        sync.Mutex
	latencies []time.Duration
}

func (p *publisher) start(conn *nats.Conn, names []string) {
	inbox, unconfirmed := nats.NewInbox()+".", make(chan struct{}, *window)
	must(conn.Subscribe(inbox+"*", func(m *nats.Msg) {
		p.answered(m, time.Duration(must(strconv.ParseInt(m.Subject[len(inbox):], 10, 64))))
		<-unconfirmed
	}))
	go func() {
		body := make([]byte, bodyBytes)
		for i := 0; ; i++ {
			rand.Read(body)
			unconfirmed <- struct{}{}
			reply := inbox + strconv.FormatInt(int64(time.Since(began)), 10)
			if err := conn.PublishRequest(names[i%len(names)], reply, body); err != nil {
				log.Fatal(err)
			}
		}
	}()
}

func (p *publisher) answered(m *nats.Msg, sent time.Duration) {
	switch {
	case !measuring.Load():
	case len(m.Data) == 0 || strings.Contains(string(m.Data), `"error"`):
		refused.Add(1)
	default:
		p.mu.Lock()
		defer p.mu.Unlock()
		p.latencies = append(p.latencies, time.Since(began)-sent)
	}
}
