package core

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// idleQueues finds who holds an idle copy's memory. It is off because a profile of every allocation is slow.
// Turn it on after changing what a copy, a session or a consumer keeps. See journal/dormant-copies.md.
var idleQueues = flag.Int("idle", 0, "account for the heap of this many idle queues, by the function that allocated it")

// crowd is a client that uses many queues, and acks what it is given.
type crowd struct {
	*declarer
	confirmed int
}

func (c *crowd) Published(uint64, int, bool) { c.confirmed++ }

func (c *crowd) Deliver(d broker.Delivery) {
	c.node.loop.Post(func() {
		c.channel.Passed(d.Tag)
		c.channel.Settle(d.Tag, false, broker.Ack)
	})
}

// populate declares queues through all nodes in turn. Each gets some messages, and perhaps a consumer that takes them.
func (r *rig) populate(queues, messages int, consumed bool) {
	const perChannel = 100
	for first := 0; first < queues; first += perChannel {
		c := &crowd{declarer: r.declarer(r.nodes[first/perChannel%len(r.nodes)])}
		c.channel = call(r, c.node, func(done func(*broker.Channel, error)) { done(c.conn.OpenChannel(c), nil) })
		for i := first; i < first+perChannel; i++ {
			name := fmt.Sprint("queue-", i)
			c.create(broker.QueueDeclare{Name: name, Durable: true})
			if consumed {
				c.must(func(done func(*amqp.Error)) {
					c.channel.Consume(broker.Consume{Queue: name}, func(_ string, err *amqp.Error) { done(err) })
				})
			}
			for m := range messages {
				c.node.loop.Post(func() {
					c.channel.Publish(amqp.NewMessage("", name, nil, make([]byte, 100)), false, uint64(i*messages+m+1))
				})
			}
		}
		r.await("the confirms", func() bool { return c.confirmed == perChannel*messages })
	}
}

// heapByOwner sums the live heap by the innermost function of this module, or of the Raft library.
func heapByOwner() map[string][2]int64 {
	runtime.GC()
	runtime.GC()
	n, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, n+1000)
	n, _ = runtime.MemProfile(records, false)
	owners := map[string][2]int64{}
	for _, record := range records[:n] {
		frames := runtime.CallersFrames(record.Stack())
		for f, more := frames.Next(); more; f, more = frames.Next() {
			owner := f.Function[strings.LastIndex(f.Function, "/")+1:]
			if strings.HasPrefix(f.Function, "go.etcd.io/") {
				owner = "etcd." + owner
			} else if !strings.Contains(f.Function, "/drover/") || strings.HasPrefix(owner, "wire.") || strings.HasPrefix(owner, "loop.") {
				continue
			}
			owners[owner] = [2]int64{owners[owner][0] + record.InUseBytes(), owners[owner][1] + record.InUseObjects()}
			break
		}
	}
	return owners
}

func TestAccountForIdleCopies(t *testing.T) {
	if *idleQueues == 0 {
		t.Skip("run by go test -run AccountForIdle -idle=900 -v")
	}
	runtime.MemProfileRate = 1
	for _, kind := range []struct {
		name     string
		messages int
		consumed bool
	}{{"empty", 0, false}, {"three messages", 3, false}, {"a consumer", 3, true}} {
		t.Run(kind.name, func(t *testing.T) {
			r := newRig(t, 1, 3)
			before := heapByOwner()
			r.populate(*idleQueues, kind.messages, kind.consumed)
			r.RunFor(10 * time.Minute)
			after, copies := heapByOwner(), float64(3**idleQueues)
			runtime.KeepAlive(r)
			byPackage := map[string][2]int64{}
			for owner, held := range after {
				pkg, _, _ := strings.Cut(owner, ".")
				if after[owner] = [2]int64{held[0] - before[owner][0], held[1] - before[owner][1]}; pkg == "memdisk" || pkg == "core" {
					delete(after, owner) // The simulated disks, and this test.
					continue
				}
				for _, sum := range []string{pkg, "all"} {
					byPackage[sum] = [2]int64{byPackage[sum][0] + after[owner][0], byPackage[sum][1] + after[owner][1]}
				}
			}
			for _, table := range []map[string][2]int64{byPackage, after} {
				for _, owner := range slices.SortedFunc(maps.Keys(table), func(a, b string) int { return cmp.Compare(table[b][0], table[a][0]) }) {
					if bytes := float64(table[owner][0]) / copies; bytes >= 15 {
						t.Logf("%6.0f bytes %5.1f objects  %s", bytes, float64(table[owner][1])/copies, owner)
					}
				}
			}
		})
	}
}
