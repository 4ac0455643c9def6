package queuehost

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// asleep returns a queue that is aboard, with a consumer on node 3.
func asleep(t *testing.T, s queue.Settings) (*world, *consumer) {
	w := newWorld(t, 1, s)
	c := w.nodes[3].consume(session.ConsumeOptions{}, true)
	w.RunFor(time.Second)
	w.mustBoard()
	w.wantResting(w.nodes[3])
	return w, c
}

func (w *world) wantResting(gateway *node) {
	w.t.Helper()
	if resting := gateway.client.Stats().Resting; !w.isAboard() || resting != 1 {
		w.t.Fatalf("the queue is aboard: %v; %d sessions rest", w.isAboard(), resting)
	}
}

// move gives a node the shelf afresh, and lets it lead.
func (w *world) move(to *node) {
	to.loop.Post(func() {
		to.takeShelf(to.shelf.seated, true)
		to.shelf.keeper.LeaderChanged()
	})
	w.RunFor(100 * ms)
	w.elect(to)
	w.RunFor(100 * ms)
}

func TestASessionRestsThroughMovesMergesAndTheDeathOfALeader(t *testing.T) {
	w, c := asleep(t, queue.Settings{})
	rests := func(d time.Duration) {
		t.Helper()
		if w.RunUntil(d, func() bool { return w.nodes[3].client.Stats().Resting == 0 }) || w.wakes > 0 {
			t.Fatalf("the session has woken, and %d copies have", w.wakes)
		}
	}
	rests(10 * time.Minute)
	w.move(w.nodes[1])
	w.merge()
	rests(5 * time.Minute)
	w.nodes[1].kill()
	rests(3 * time.Second)
	w.elect(w.nodes[2])
	rests(5 * time.Minute)

	new(publisher).send(w.nodes[4], 1, 0)
	w.await("the delivery", time.Second, c.has(1))
	want(t, c, "[0]")
}

func TestTheFirstMessageToASleepingQueueTakesNoLonger(t *testing.T) {
	took := func(w *world, c *consumer) time.Duration {
		began := w.Now()
		new(publisher).send(w.nodes[4], 1, 0)
		w.await("the delivery", time.Second, c.has(len(c.got)+1))
		if d := c.got[len(c.got)-1]; d.Redelivered || d.Lease().End() < w.nodes[3].loop.Now()+time.Second {
			t.Errorf("the delivery is flagged, or its lease ends at %v", d.Lease().End())
		}
		return w.Now() - began
	}
	for name, s := range map[string]queue.Settings{"plain": {}, "with timers": {MessageTTLMillis: queue.LimitOf(60_000), Expires: time.Hour}} {
		w, c := asleep(t, s)
		took(w, c)
		awake := took(w, c)
		w.mustBoard()
		w.move(w.nodes[1])
		w.RunFor(time.Second)
		w.nodes[4].queue.Stats(func(queue.Stats, error) {}) // The publisher finds the new leader.
		w.RunFor(time.Second)
		w.mustBoard()
		w.RunFor(15 * time.Second)
		if sleeping := took(w, c); sleeping > awake+2*ms {
			t.Errorf("%s: it took %v, against %v", name, sleeping, awake)
		}
	}
}

func TestAQueueBoardsWithUnsettledDeliveriesAndAnAckWakesIt(t *testing.T) {
	w, c := holding(t, queue.Settings{})
	w.mustBoard()
	w.move(w.nodes[2])
	w.RunFor(10 * time.Minute)
	w.wantResting(w.nodes[3])
	held := w.stats().Unacked
	c.got[0].Settle(queue.Ack)
	w.await("the ack", 1100*ms, func() bool { return w.stats().Unacked+w.stats().Ready == 2 })
	if held != 2 || w.stats().Extra.Redeliveries != 0 {
		t.Errorf("it boarded with %d deliveries, and now has %+v", held, w.stats())
	}
}

func TestADeadGatewayOfASleepingQueueIsFencedInTime(t *testing.T) {
	for name, fail := range map[string]func(*world){
		"it dies":       func(w *world) { w.nodes[3].kill() },
		"it is cut off": func(w *world) { w.cut["n3"] = true },
		"it restarts":   func(w *world) { w.nodes[3].kill(); w.nodes[3].restart() },
		"it dies, and the leader changes": func(w *world) {
			w.nodes[3].kill()
			w.elect(w.nodes[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := holding(t, queue.Settings{SingleActiveConsumer: true})
			standby := w.nodes[4].consume(session.ConsumeOptions{}, true)
			w.mustBoard()
			w.RunFor(time.Minute)
			fail(w)
			w.await("the standby's messages", fenceAfter+2*time.Second+leaseMin, standby.has(3))
			want(t, standby, "[0* 1* 2]")
		})
	}
}

func TestAMessageThatWakesAQueueIsNotGivenToAGatewayThatDiedLongAgo(t *testing.T) {
	w, _ := asleep(t, queue.Settings{})
	w.leader.host.shelves.waker.timer = w.leader.loop.After(time.Hour, func() {}) // It has many other seats to wake.
	w.nodes[3].kill()
	w.RunFor(10 * time.Second)
	new(publisher).send(w.nodes[4], 1, 0)
	w.RunFor(100 * ms)
	if s := w.stats(); s.Consumers != 0 || s.Ready != 1 || s.Delivered != 0 {
		t.Errorf("the queue has %+v", s)
	}
}

func TestASleepingAutoDeleteQueueEndsWithItsConsumersNode(t *testing.T) {
	w, _ := asleep(t, queue.Settings{AutoDelete: true})
	w.nodes[3].kill()
	w.RunFor(time.Second)
	w.nodes[3].restart()
	w.await("the end", 3*time.Second, w.sealed)
}

// fencedAndAsleep returns a queue that has boarded again while it awaits the consumer of node 3, which is cut off.
func fencedAndAsleep(t *testing.T) (*world, *consumer) {
	w, c := asleep(t, queue.Settings{})
	w.cut["n3"] = true
	w.await("the fence", 10*time.Second, func() bool { return w.stats().Consumers == 0 })
	w.mustBoard()
	w.wakes = 0
	w.RunFor(time.Minute)
	w.move(w.nodes[1])
	w.merge()
	w.RunFor(time.Minute)
	want(t, w.wakes, "0")
	return w, c
}

func TestAQueueThatAwaitsAConsumerSleepsUntilItsGatewayIsBack(t *testing.T) {
	w, c := fencedAndAsleep(t)
	clear(w.cut)
	w.await("the consumer's return", 3*time.Second, func() bool { return w.stats().Consumers == 1 })
	new(publisher).send(w.nodes[4], 1, 0)
	w.await("the delivery", time.Second, c.has(1))
}

func TestASleepingQueueAwaitsAConsumerForAsLongAsAnyOther(t *testing.T) {
	for wait, answer := range map[time.Duration]error{0: session.ErrAwaited, awaitSilent - 90*time.Second: nil} {
		w, _ := fencedAndAsleep(t)
		w.RunFor(wait)
		got := errors.New("no answer")
		w.nodes[4].queue.Seal(session.SealOptions{IfUnused: true}, always, func(_ int, err error) { got = err })
		if w.RunFor(time.Second); got != answer {
			t.Errorf("after %v more, a delete if unused gets: %v", wait, got)
		}
	}
}

func TestWhatASleepingQueueHoldsCountsAgainstItsVHostsFloor(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	new(publisher).send(w.nodes[4], 3, 1000)
	w.RunFor(5 * time.Second)
	awake := w.leader.host.floors.Bytes()
	for _, step := range []func(){w.mustBoard, w.merge, func() { w.move(w.nodes[1]) }, func() { w.nodes[4].queue.Rouse(func() {}) }} {
		step()
		if w.RunFor(time.Second); w.leader.host.floors.Bytes() != awake || awake == 0 {
			t.Fatalf("the floors count %d bytes, and not %d", w.leader.host.floors.Bytes(), awake)
		}
	}
}

// In each case the queue stops looking for the gateway, which alone can find out.
func TestNoConsumerThatRestsIsForgotten(t *testing.T) {
	dismiss := func(w *world) {
		w.cut["n3"] = true
		w.RunFor(awaitSilent + time.Minute)
		w.mustBoard()
		clear(w.cut)
	}
	for name, lose := range map[string]func(*world){
		"it was cut off": dismiss,
		"it was frozen": func(w *world) {
			w.nodes[3].loop.Pause()
			dismiss(w)
			w.nodes[3].loop.Resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, c := asleep(t, queue.Settings{})
			lose(w)
			w.await("the consumer's return", 25*time.Second, func() bool { return w.stats().Consumers == 1 })
			new(publisher).send(w.nodes[4], 1, 0)
			w.await("the delivery", time.Second, c.has(1))
		})
	}
}

func TestASessionThatRestsLearnsThatItsQueueWasDeletedInAShortCut(t *testing.T) {
	w, c := asleep(t, queue.Settings{})
	w.cut["n3"] = true
	w.nodes[4].queue.Seal(session.SealOptions{Letters: session.DropLetters}, always, func(int, error) {})
	w.await("the end", 10*time.Second, w.sealed)
	w.RunFor(100 * ms)
	w.deleted = true
	for _, n := range w.nodes[:3] {
		n.loop.Post(func() { n.machine.Close(); n.machine = nil })
	}
	w.RunFor(100 * ms)
	clear(w.cut)
	w.await("the cancel", protocol.ShelfPeriod+2*time.Second, func() bool { return c.ended == session.ErrGone })
}

func TestASessionThatMissedTheBoardingChecksOnceAndWakesNothing(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	w.nodes[3].consume(session.ConsumeOptions{}, true)
	w.RunFor(5 * time.Second)
	w.cut["n3"] = true
	w.mustBoard()
	w.move(w.nodes[1])
	clear(w.cut)
	w.RunFor(61 * time.Second)
	w.wantResting(w.nodes[3])
	want(t, w.wakes, "0")
}

func TestATTLOfASleepingQueueIsTheSameWhateverHappensToItsShelf(t *testing.T) {
	const outage = 10 * time.Second
	restartAll := func(w *world) { w.restartAll(outage) }
	moveAll := func(w *world) {
		for i := range 3 {
			n := w.nodes[(i+1)%3]
			n.loop.WallOffset = time.Duration(i-1) * time.Hour
			w.move(n)
			w.merge()
		}
	}
	for name, happen := range map[string]func(*world){
		"nothing": func(*world) {},
		"every copy moves to a machine with a wrong clock": moveAll,
		"all reboot": func(w *world) {
			for _, n := range w.nodes[:3] {
				n.uptime = Uptime{Boot: n.uptime.Boot + 100, AtStart: n.uptime.AtStart - outage}
			}
			restartAll(w)
		},
		"all restart":                            restartAll,
		"all restart, and then every copy moves": func(w *world) { restartAll(w); w.RunFor(time.Minute); moveAll(w) },
		"it wakes on another leader, and boards again": func(w *world) {
			moveAll(w)
			w.nodes[4].queue.Rouse(func() {})
			w.RunFor(time.Second)
			w.mustBoard()
			w.wakes = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			const ttl = 10 * time.Minute
			w := newWorld(t, 1, queue.Settings{})
			w.giveUptimes()
			w.nodes[3].queue.Publish(nil, 0, queue.Terms{TTLMillis: queue.LimitOf(ttl.Milliseconds())}, new(publisher), 0)
			sent := w.Now()
			w.RunFor(10 * ms)
			for _, n := range w.nodes[:3] {
				n.loop.Post(n.catchUp)
			}
			w.RunFor(time.Minute)
			w.mustBoard()
			w.RunFor(ttl / 3)
			happen(w)
			w.RunFor(sent + ttl - boardingMin - w.Now())
			want(t, w.wakes, "0")
			w.await("the expiry", 2*time.Hour, func() bool { return w.stats().Ready == 0 })
			late := 100 * ms
			if name == "all reboot" {
				late += outage // No uptime vouches for it.
			}
			if took := w.Now() - sent; took < ttl || took > ttl+late {
				t.Errorf("it expired after %v", took)
			}
		})
	}
}

// The other seat's last stamp says that its queue's time was an hour behind this one's. It has lost that hour since, in a restart.
func TestTimeThatAnotherSeatHasLostEndsNoTTLEarly(t *testing.T) {
	w := emptyWorld(t, 1, queue.Settings{MessageTTLMillis: queue.LimitOf(2 * time.Hour.Milliseconds())})
	w.giveUptimes()
	w.found()
	w.RunFor(5 * time.Second)
	new(publisher).send(w.nodes[3], 1, 0)
	w.RunFor(time.Second)
	w.nodes[4].queue.Get(false, func(*session.Delivery, int, error) {}) // The TTL of a held message is no deadline.
	w.RunFor(time.Minute)
	w.mustBoard()

	s := w.leader.shelf
	other := s.keeper.stateOf(queueSeat)
	stamp, lostMillis := other.Clock(), time.Hour.Milliseconds()
	stamp.WallAheadMillis, stamp.Corroborated = stamp.WallAheadMillis-lostMillis, true
	for i := range stamp.Readings {
		stamp.Readings[i].WallMillis -= lostMillis
		stamp.Readings[i].UptimeMillis -= lostMillis
	}
	if err := other.Apply(uint64(len(w.log)+1), queue.EncodeEntry(other.NowMillis(), []queue.Op{{Kind: queue.SetClock, Clock: stamp}})); err != nil {
		t.Fatal(err)
	}
	s.otherState, _, _ = other.Freeze().Encode()

	before, began := s.keeper.clock.nowMillis(), w.Now()
	w.restartAll(0)
	w.RunFor(10 * time.Second)
	passed := time.Duration(w.leader.shelf.keeper.clock.nowMillis()-before) * ms
	if late := w.Now() - began - passed; late < 0 || late > 100*ms {
		t.Errorf("the shelf's clock has advanced by %v in %v", passed, w.Now()-began)
	}
}

func TestAnOutageStartsASleepingQueuesWaitForItsExpiryAgain(t *testing.T) {
	const expires = 10 * time.Minute
	for outage, lasts := range map[time.Duration]time.Duration{0: expires / 2, 5 * time.Second: expires} {
		w := newWorld(t, 1, queue.Settings{Expires: expires})
		began := w.Now()
		w.RunFor(time.Minute)
		w.mustBoard()
		w.RunFor(began + expires/2 - w.Now())
		w.elect(nil)
		w.RunFor(outage + 3*ms)
		w.elect(w.nodes[1])
		back := w.Now()
		w.await("the expiry", time.Hour, w.sealed)
		if took := w.Now() - back; (took - lasts).Abs() > time.Second {
			t.Errorf("after an outage of %v it expired in %v", outage, took)
		}
	}
}

func TestALeaderFinishesTheWakesThatAnOutageLeftToItsPredecessor(t *testing.T) {
	const expires = 10 * time.Minute
	w := newWorld(t, 1, queue.Settings{Expires: expires})
	w.RunFor(time.Minute)
	w.mustBoard()
	w.RunFor(expires / 2)
	w.elect(nil)
	w.RunFor(5 * time.Second)
	first := w.nodes[1]
	first.host.shelves.waker.timer = first.loop.After(time.Hour, func() {}) // It has many other seats to wake.
	w.elect(first)
	back := w.Now()
	w.RunFor(2 * lookBack)
	w.elect(w.nodes[2])
	w.await("the expiry", time.Hour, w.sealed)
	if took := w.Now() - back; took < expires {
		t.Errorf("it expired %v after the outage", took)
	}
}

func TestACopyThatCameAfterAnOutageKnowsOfIt(t *testing.T) {
	const expires = 10 * time.Minute
	for outage, lasts := range map[time.Duration]time.Duration{0: expires / 2, 5 * time.Second: expires} {
		w := newWorld(t, 1, queue.Settings{Expires: expires})
		w.RunFor(time.Minute)
		w.mustBoard()
		w.RunFor(expires/2 - w.Now())
		first := w.nodes[1]
		first.host.shelves.waker.timer = first.loop.After(time.Hour, func() {}) // It has many other seats to wake.
		w.elect(nil)
		w.RunFor(outage + 3*ms)
		w.elect(first)
		back := w.Now()
		w.RunFor(100 * ms)
		w.move(w.nodes[2])
		w.move(w.nodes[0])
		w.await("the expiry", time.Hour, w.sealed)
		if took := w.Now() - back; took < lasts-time.Second || took > lasts+2*time.Second {
			t.Errorf("after an outage of %v it expired in %v", outage, took)
		}
	}
}

// TestOrderUnderFaultsWhileTheQueueSleeps is TestOrderUnderFaults with a queue that is aboard when each fault begins.
func TestOrderUnderFaultsWhileTheQueueSleeps(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(t, seed)
			c.connect(c.nodes[3])
			for range 25 {
				c.await("every delivery and ack", 20*time.Second, func() bool { return c.delivered == len(c.messages) && c.stats() == c.drained() })
				if !c.isAboard() {
					c.mustBoard()
				}
				if c.Rand().IntN(3) == 0 {
					c.merge()
				}
				heal := c.fault()
				c.RunFor(c.faultLength())
				for range c.Rand().IntN(4) {
					c.publish(c.Rand().IntN(2))
					c.RunFor(time.Duration(c.Rand().ExpFloat64() * float64(15*ms)))
				}
				c.RunFor(c.faultLength())
				heal()
				c.await("confirms", 5*time.Second, func() bool { return c.clock == 2*len(c.messages) })
				c.RunFor(time.Second)
			}
		})
	}
}
