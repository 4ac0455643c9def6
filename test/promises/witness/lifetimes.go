//go:build linux

package main

// Applications whose queues, channels and requests come and go.

import (
	"context"
	"fmt"
	"sync"
	"time"
)

var adopted struct {
	sync.Mutex
	queues []string
}

// adopt has a queue that an application made read at the end. A loss there also breaks the given rule.
func adopt(queue, rule string) {
	adopted.Lock()
	defer adopted.Unlock()
	adopted.queues = append(adopted.queues, queue)
	record("queue", event{"q": queue, "rule": rule})
}

func adoptedQueues(order) any {
	adopted.Lock()
	defer adopted.Unlock()
	return append([]string{}, adopted.queues...)
}

func (o order) newQueue() string { return fmt.Sprint(o.Queue, serial.Add(1)) }

// store declares a queue and publishes three messages to it, through any node that answers. The order's end does not interrupt it.
func (o order) store(queue, rule string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	o.stop = ctx.Done()
	o.connected(0, func(s *session) bool {
		if result, _ := s.op("declare", queue, route{}); result != "ok" || !s.confirming() {
			return false
		}
		adopt(queue, rule)
		for range 3 {
			s.publish(straight(queue), 10)
		}
		s.atMost(0, o.stop)
		return true
	})
}

// abandoner purges or deletes a queue, as Settle says, again and again. When the broker ends the connection instead of
// answering, it goes on elsewhere and stores messages under that name. The old request must not touch those.
func abandoner(o order) any {
	turn := o.pacer()
	for o.going() {
		queue, unanswered := o.newQueue(), false
		o.connected(40*time.Second, func(s *session) bool {
			for n := 0; n < 20 && turn(); n++ {
				if n == 0 || o.Settle == "delete" {
					if result, _ := s.op("declare", queue, route{}); result != "ok" || !turn() {
						return s.ended() && s.ending == "dropped"
					}
				}
				if s.ended() {
					return false
				}
				if result, _ := s.op(o.Settle, queue, route{}); result != "ok" {
					unanswered = result == "unknown" && s.ending == "broker"
					return true
				}
			}
			if !o.going() {
				s.op("delete", queue, route{})
			}
			return false
		})
		if unanswered {
			o.Node = ""
			o.store(queue, "late-"+o.Settle)
		}
	}
	return nil
}

// tenant consumes a new auto-delete or expiring queue, as Settle says, for half a minute. It then asks whether the queue is still there.
func tenant(o order) any {
	return o.connected(10*time.Second, func(s *session) bool {
		queue, declare, r := o.newQueue(), "declare-auto-delete", route{}
		if o.Settle == "expires" {
			declare, r.Arguments = "declare", table{"x-expires": 5000}
		}
		if result, _ := s.op(declare, queue, r); result != "ok" || !s.subscribe(queue, 1) {
			return false
		}
		e := event{"s": s.number, "q": queue, "kind": o.Settle, "t0": now()}
		for end := time.Now().Add(seconds(15 + 30*o.Float64())); time.Now().Before(end) && o.going() && sleep(s.over, 200*time.Millisecond); {
		}
		result, _ := s.op("count", queue, route{})
		if s.ended() && s.cancelled {
			result = "cancelled"
		}
		e["result"] = result
		record("tenancy", e)
		s.op("delete", queue, route{})
		return false
	})
}

// founder declares Count new queues at its rate, whatever state the cluster is in, and stores messages in each.
func founder(o order) any {
	var wg sync.WaitGroup
	defer wg.Wait()
	for n, turn := 0, o.pacer(); n < o.Count && turn(); n++ {
		queue := o.newQueue()
		wg.Go(func() { o.store(queue, "founded") })
	}
	return nil
}

// orphaner sends up to Count messages to a new queue in which they die at once, and deletes that queue as soon as it is empty.
// Their dead letters are bound for the first of Queues.
func orphaner(o order) any {
	for turn := o.pacer(); turn(); {
		queue, sent := o.newQueue(), false
		source := route{Key: queue, To: o.Queues, Via: queue,
			Arguments: table{"x-message-ttl": 0, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": o.Queues[0]}}
		o.connected(10*time.Second, func(s *session) bool {
			if !sent {
				if result, _ := s.op("declare", queue, source); result != "ok" || !s.confirming() {
					return false
				}
				for range 1 + o.IntN(o.Count) {
					s.publish(source, 10)
				}
				sent = true
				s.atMost(0, nil)
			}
			result, _ := s.op("delete-if-empty", queue, route{})
			return result == "ok" || !sleep(o.stop, 200*time.Millisecond)
		})
	}
	return nil
}

// hasty publishes along its routes, and closes the channel without waiting for the answers.
func hasty(o order) any {
	turn := o.pacer()
	return o.connected(10*time.Second, func(s *session) bool {
		if turn() && s.confirming() {
			for range 1 + o.IntN(4) {
				s.publish(o.route(""), 10)
			}
			s.call(channelClose, uint16(200), "", uint32(0))
		}
		return false
	})
}
