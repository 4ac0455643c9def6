package core

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/session"
)

// work is the CPU that each function has taken in each turn, as far as that is over workMin.
type work map[workKey]time.Duration

type workKey struct {
	turn     int
	function uintptr
}

const workMin = 100 * time.Microsecond

func threadCPU() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts) // Every Linux has this clock.
	return time.Duration(ts.Nano())
}

// workOfALife has each of some queues carry a message to its consumer, and then fall idle. It measures every turn from the first message on.
func workOfALife(t *testing.T, queues int) work {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r := newRig(t, 1, 3, func(c *Config) { c.SegmentBytes = 1 << 20 })
	var clients []*client
	for i := range queues {
		n := r.nodes[i%len(r.nodes)]
		n.loop.Post(func() {
			n.Feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q", i), Durable: true}, func(result meta.Result, err error) {
				r.must(err)
				c := r.client(n, result.Queue)
				c.queue.Consume(session.ConsumeOptions{AutoAck: true}, c, r.must)
				clients = append(clients, c)
			})
		})
		r.RunFor(200 * time.Microsecond)
	}
	r.await("the queues", func() bool { return len(clients) == queues })
	r.converge(r.nodes[0])

	measured, turn, inTurn := work{}, 0, map[uintptr]time.Duration{}
	for _, n := range r.nodes {
		n.loop.Around = func(f func()) {
			began := threadCPU()
			f()
			inTurn[reflect.ValueOf(f).Pointer()] += threadCPU() - began
		}
		n.loop.AfterTurn = func() {
			for function, took := range inTurn {
				if took > workMin {
					measured[workKey{turn, function}] = took
				}
			}
			turn++
			clear(inTurn)
		}
	}
	body := string(make([]byte, 1000))
	for _, c := range clients {
		c.send(body)
		r.RunFor(300 * time.Microsecond)
	}
	r.RunFor(2 * time.Minute)
	if slices.ContainsFunc(clients, func(c *client) bool { return len(c.got) != 1 }) {
		t.Fatal("a consumer lacks its message")
	}
	return measured
}

// lower leaves the lesser of two runs for each turn. A seed always makes the same turns, so that leaves out the collector and
// whatever else the machine was doing.
func (w work) lower(again work) {
	for key, took := range w {
		w[key] = min(took, again[key])
	}
}

// longest returns the most that each function takes in one turn.
func (w work) longest() map[string]time.Duration {
	longest := map[string]time.Duration{}
	for key, took := range w {
		name := runtime.FuncForPC(key.function).Name()
		longest[name] = max(longest[name], took)
	}
	return longest
}

// Both sizes are far above what one turn may take on, so a bounded chore takes as long at either. Only the ratio is judged.
func TestNoTurnGrowsWithTheNumberOfQueues(t *testing.T) {
	if testing.Short() {
		t.Skip()
	}
	const few, many, growthMax = 1500, 12_000, 4
	ofFew, ofMany := workOfALife(t, few), workOfALife(t, many)
	for range 2 { // In turn, so that both sizes meet the machine's quick spells.
		ofFew.lower(workOfALife(t, few))
		ofMany.lower(workOfALife(t, many))
	}
	small, large := ofFew.longest(), ofMany.longest()
	usual := slices.Max(slices.Collect(maps.Values(small)))
	for _, name := range slices.SortedFunc(maps.Keys(large), func(a, b string) int { return cmp.Compare(large[b], large[a]) }) {
		t.Logf("%10v %10v %s", small[name], large[name], name)
		if large[name] > growthMax*max(small[name], usual/2) {
			t.Errorf("%s takes %v of a turn beside %d queues, and %v beside %d", name, large[name], many, small[name], few)
		}
	}
}
