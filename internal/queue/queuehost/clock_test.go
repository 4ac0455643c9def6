package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

// TestATTLIsTheSameWhateverClocksDo publishes with a TTL of ten minutes, and lets
// something happen after five.
func TestATTLIsTheSameWhateverClocksDo(t *testing.T) {
	setClocks := func(w *world, offsets ...time.Duration) {
		for i, offset := range offsets {
			w.nodes[i].loop.WallOffset = offset
		}
	}
	jumpAndReturn := func(jump time.Duration) func(*world) {
		return func(w *world) {
			setClocks(w, jump)
			w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(1)}, new(publisher), 0) // an entry
			w.RunFor(time.Second)
			setClocks(w, 0)
		}
	}
	restart := func(w *world, nodes ...*node) {
		for _, n := range nodes {
			n.kill()
		}
		w.RunFor(10 * time.Second)
		for _, n := range nodes {
			n.restart()
			n.catchUp()
		}
	}
	for name, happen := range map[string]func(*world){
		"the clock jumps ahead and back": jumpAndReturn(time.Hour),
		"the clock jumps back and ahead": jumpAndReturn(-time.Hour),
		"the leader dies, and the others' clocks are wrong": func(w *world) {
			setClocks(w, 0, time.Hour, -time.Hour)
			w.nodes[0].kill()
			w.elect(w.nodes[1])
			w.RunFor(time.Second)
			w.elect(w.nodes[2])
		},
		"each restarts in turn with a wrong clock, and leads": func(w *world) {
			for i := range 3 {
				n := w.nodes[(i+1)%3]
				restart(w, n)
				n.loop.WallOffset = time.Duration(i+1) * time.Hour
				w.elect(n)
				w.RunFor(time.Second)
			}
		},
		"all restart, and the new leader's clock is ahead": func(w *world) {
			restart(w, w.nodes[:3]...)
			setClocks(w, 0, time.Hour)
			w.elect(w.nodes[1])
		},
		"the leader's clock is behind, and then all restart": func(w *world) {
			setClocks(w, -time.Hour)
			w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(1)}, new(publisher), 0) // an entry
			w.RunFor(time.Second)
			restart(w, w.nodes[:3]...)
			w.elect(w.nodes[1])
		},
		"all restart, and one clock is behind": func(w *world) {
			restart(w, w.nodes[:3]...)
			setClocks(w, 0, 0, -time.Hour)
			w.elect(w.nodes[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			const ttl = 10 * time.Minute
			w := newWorld(t, 1, queue.Settings{})
			w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(ttl.Milliseconds())}, new(publisher), 0)
			sent := w.Now()
			w.RunFor(10 * ms)
			for _, n := range w.nodes[:3] {
				n.loop.Post(n.catchUp)
			}
			w.RunFor(ttl / 2)
			happen(w)
			w.await("the expiry", 2*time.Hour, func() bool { return w.stats().Ready == 0 })
			if took := w.Now() - sent; took < ttl || took > ttl+100*ms {
				t.Errorf("it expired after %v", took)
			}
		})
	}
}

// Each case leaves a TTL of ten minutes to the wall clocks, by restarting all copies. It may then end late.
// wrongClocks has each machine's error on either side of a restart of all.
type wrongClocks struct {
	before, after [3]time.Duration
	mute          bool // the other copies are not heard before the restart
	sameBoot      bool // no machine reboots
}

func TestWrongClocksEndNoTTLEarlyWhileOneInReachIsRight(t *testing.T) {
	for name, c := range map[string]wrongClocks{
		"two run ahead during the outage":       {after: [3]time.Duration{0, time.Hour, time.Hour}},
		"two are behind until the outage":       {before: [3]time.Duration{-time.Hour, -time.Hour, 0}},
		"the leader is behind, and hears none":  {before: [3]time.Duration{-time.Hour, 0, 0}, mute: true},
		"two are ahead, and then further ahead": {before: [3]time.Duration{0, time.Hour, time.Hour}, after: [3]time.Duration{0, 2 * time.Hour, 2 * time.Hour}},
		"all run ahead, but no machine reboots": {after: [3]time.Duration{time.Hour, time.Hour, time.Hour}, sameBoot: true},
	} {
		t.Run(name, c.wantTheWholeTTL)
	}
}

// The queue is quiet for half of the TTL, and then all its machines are off for a minute. Only that minute may go uncounted.
func TestClocksThatAreAllWrongAfterARebootEndNoTTLEarly(t *testing.T) {
	for name, gain := range map[string]time.Duration{"all gain an hour": time.Hour, "all are right": 0} {
		t.Run(name, func(t *testing.T) {
			const ttl, outage = 10 * time.Minute, time.Minute
			w := emptyWorld(t, 1, queue.Settings{})
			boot := func(uptime Uptime, heard version.Number) {
				for _, n := range w.nodes[:3] {
					n.host.options.Uptime, n.host.options.Version = uptime, func() version.Number { return heard }
				}
			}
			boot(Uptime{Boot: 1, AtStart: time.Hour}, version.OldestServed)
			w.found()
			w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(ttl.Milliseconds())}, new(publisher), 0)
			sent := w.Now()
			w.RunFor(10 * ms)
			for _, n := range w.nodes[:3] {
				n.loop.Post(n.catchUp)
			}
			w.RunFor(ttl / 2)
			for _, n := range w.nodes[:3] {
				n.kill()
			}
			w.RunFor(outage)
			for _, n := range w.nodes[:3] {
				n.restart()
				n.loop.WallOffset = gain
			}
			boot(Uptime{Boot: 2, AtStart: time.Hour - outage}, 0)
			for _, n := range w.nodes[:3] {
				n.catchUp()
			}
			w.RunFor(5 * time.Second)
			w.elect(w.nodes[1])
			w.await("the expiry", 2*time.Hour, func() bool { return w.stats().Ready == 0 })
			if took := w.Now() - sent; took < ttl || took > ttl+outage+100*ms {
				t.Errorf("it expired after %v", took)
			}
		})
	}
}

func (c wrongClocks) wantTheWholeTTL(t *testing.T) {
	const ttl = 10 * time.Minute
	w := newWorld(t, 1, queue.Settings{})
	noteBoots := func() {
		for i, n := range w.nodes[:3] {
			if c.sameBoot {
				n.host.options.Uptime = Uptime{Boot: uint64(i + 1), AtStart: time.Hour}
			}
		}
	}
	noteBoots()
	for i, n := range w.nodes[:3] {
		n.loop.WallOffset, w.cut[n.addr] = c.before[i], c.mute && i > 0
	}
	w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(ttl.Milliseconds())}, new(publisher), 0)
	sent := w.Now()
	w.RunFor(10 * ms)
	for _, n := range w.nodes[:3] {
		n.loop.Post(n.catchUp)
	}
	w.RunFor(time.Second)
	for i, n := range w.nodes[:3] {
		n.kill()
		n.restart()
		n.catchUp()
		n.loop.WallOffset, w.cut[n.addr] = c.after[i], false
	}
	noteBoots()
	w.RunFor(5 * time.Second)
	w.elect(w.nodes[1])
	w.await("the expiry", 2*time.Hour, func() bool { return w.stats().Ready == 0 })
	if took := w.Now() - sent; took < ttl || took > ttl+10*time.Second {
		t.Errorf("it expired after %v", took)
	}
}

// A copy that catches up applies old entries from a live leader, which tell it no more than those that a restart replays.
func TestACopyThatCatchesUpDoesNotSetItsQueuesClockBack(t *testing.T) {
	const ttl = 10 * time.Minute
	w := newWorld(t, 1, queue.Settings{})
	away := w.nodes[2]
	away.kill()
	w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(ttl.Milliseconds())}, new(publisher), 0)
	sent := w.Now()
	w.RunFor(10 * ms)
	w.nodes[1].loop.Post(w.nodes[1].catchUp)
	w.RunFor(ttl / 2)
	for _, n := range w.nodes[:2] {
		n.kill()
		n.restart()
		n.catchUp()
	}
	away.restart()
	w.elect(w.nodes[1])
	away.believes = w.nodes[1].mesh.Self()
	away.catchUp()
	w.await("the expiry", 2*time.Hour, func() bool { return w.stats().Ready == 0 })
	if took := w.Now() - sent; took < ttl || took > ttl+time.Second {
		t.Errorf("it expired after %v", took)
	}
}

func TestANewLeaderWaitsForSlowReadingsAfterARestartOfAll(t *testing.T) {
	const ttl = 10 * time.Minute
	w := newWorld(t, 1, queue.Settings{})
	w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(ttl.Milliseconds())}, new(publisher), 0)
	sent := w.Now()
	w.RunFor(10 * ms)
	for _, n := range w.nodes[:3] {
		n.loop.Post(n.catchUp)
	}
	w.RunFor(ttl / 2)
	for _, n := range w.nodes[:3] {
		n.kill()
	}
	for _, n := range w.nodes[:3] {
		n.restart()
	}
	w.RunFor(time.Second)
	w.nodes[0].loop.Pause()
	w.nodes[2].loop.Pause()
	w.elect(w.nodes[1])
	w.RunFor(takeoverWait + 100*ms)
	w.nodes[0].loop.Resume()
	w.nodes[2].loop.Resume()
	w.await("the expiry", 2*time.Hour, func() bool { return w.stats().Ready == 0 })
	if took := w.Now() - sent; took < ttl || took > ttl+time.Second {
		t.Errorf("it expired after %v", took)
	}
}

// The followers read the queue's time before it fell idle, and their clocks have gained seconds since.
// The leader confirms one more message, and dies before they can ask again.
func TestAnOldReadingOfAFastClockEndsNoTTLEarly(t *testing.T) {
	for name, restarts := range map[string]bool{"the new leader's own reading": false, "that of a copy which lags": true} {
		t.Run(name, func(t *testing.T) {
			const ttl = 10 * time.Second
			w := emptyWorld(t, 1, queue.Settings{})
			w.nodes[0].loop.Clock.GainPPM = -999
			w.nodes[2].host.options.Version = func() version.Number { return version.OldestServed }
			w.found()
			publish := func(ttl time.Duration) {
				w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(ttl.Milliseconds())}, new(publisher), 0)
				w.RunFor(100 * ms)
			}
			publish(time.Hour)
			for _, n := range w.nodes[:3] {
				n.loop.Post(n.catchUp)
			}
			w.RunFor(time.Hour)
			w.cut["n1"], w.cut["n2"] = true, true
			w.nodes[2].loop.Pause()
			sent := w.Now()
			publish(ttl)
			w.nodes[0].kill()
			if restarts {
				w.nodes[1].kill()
				w.nodes[1].restart()
			}
			w.nodes[1].catchUp()
			clear(w.cut)
			w.nodes[2].loop.Resume()
			w.RunFor(time.Second)
			w.elect(w.nodes[1])
			w.await("the expiry", time.Minute, func() bool { return w.stats().Ready == 0 })
			if took := w.Now() - sent; took < ttl || took > ttl+time.Second {
				t.Errorf("it expired after %v", took)
			}
		})
	}
}

// No entry follows the message's own, so no reading has cause to be put back.
func TestAnElectionAfterALongSilenceMakesNoTTLLate(t *testing.T) {
	const ttl = time.Hour
	w := newWorld(t, 1, queue.Settings{})
	w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(ttl.Milliseconds())}, new(publisher), 0)
	sent := w.Now()
	w.RunFor(10 * ms)
	w.nodes[1].loop.Post(w.nodes[1].catchUp)
	w.RunFor(ttl - time.Minute)
	w.nodes[0].kill()
	w.elect(w.nodes[1])
	w.await("the expiry", time.Hour, func() bool { return w.stats().Ready == 0 })
	if took := w.Now() - sent; took < ttl || took > ttl+100*ms {
		t.Errorf("it expired after %v", took)
	}
}
