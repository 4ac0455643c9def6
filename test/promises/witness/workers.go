//go:build linux

package main

import "time"

// jobWorker takes up to Count jobs, publishes a result for each, and acks them at once, all on one channel. It never waits for a confirm.
func jobWorker(o order) any {
	turn := o.pacer()
	return o.connected(10*time.Second, func(s *session) bool {
		ok := (!o.Confirms || s.confirming()) && s.subscribe(o.Queue, o.Prefetch)
		for ok && turn() && !s.ended() {
			jobs := s.gather(o.Count, 300*time.Millisecond)
			if len(jobs) == 0 || s.ended() {
				continue
			}
			for _, job := range jobs {
				result := o.route("")
				result.Job = job.id
				s.publish(result, o.size())
			}
			s.settleAll(jobs, "ack")
			if ok = o.Float64() >= o.Leave; !ok && o.Abrupt {
				s.drop("dropped")
			}
		}
		time.Sleep(100 * time.Millisecond)
		return false
	})
}
