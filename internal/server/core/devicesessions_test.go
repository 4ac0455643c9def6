package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/frontend/device/devicetest"
	"github.com/drover-mq/drover/internal/mqtt"
)

// takeQuorumDefaults gives the vhost what an import from RabbitMQ 4 does, with a lower limit.
func (f fleet) takeQuorumDefaults() {
	f.do(f.nodes[0], meta.LabelVHost{Label: meta.VHostLabel{Name: "/", DefaultQueueType: "quorum", Defaults: policy.Defaults{DeliveryLimit: new(int64(2))}}})
}

// expectNoGapNorPassing sends commands with rising priorities to a truck whose link keeps breaking.
func (f fleet) expectNoGapNorPassing() {
	n := f.nodes[0]
	n.loop.Post(func() {
		ch := n.Broker.ConnectTrusted("/").OpenChannel(broker.BaseSink{})
		for i, body := range []string{"unlock", "lock"} {
			ch.PublishUnconfirmed(amqp.NewMessage(mqtt.Exchange, "cmd", amqp.Properties{Priority: new(uint8(1 + 8*i))}.Encode(), []byte(body)), false)
		}
	})
	f.RunFor(time.Second)
	for range 5 {
		g := f.knock(1, "truck")
		f.RunFor(time.Second)
		g.Drop()
	}
	f.resume(2, "truck").expect("unlock*", "lock*")
}

func TestASessionTakesNoDefaultOfItsVHost(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.takeQuorumDefaults()
		f.connect(0, "truck").subscribe("cmd", 1).leave()
		f.expectNoGapNorPassing()
	})
}

func TestTheUpgradeMendsTheSessionsThatHaveTakenDefaults(t *testing.T) {
	t.Parallel()
	f := fleet{newRig(t, 1, 3, func(c *Config) { c.Versions = version.Range{Oldest: version.Second, Newest: version.Sixth} })}
	f.takeQuorumDefaults()
	old := meta.DeclareQueue{VHost: "/", Name: mqtt.QueueName("truck", 1), Durable: true, Args: amqp.Table{"x-message-deduplication": true}}
	if s := f.do(f.nodes[0], old).Queue.Settings; !s.DeliveryLimit.Set || s.Order.MaxPriority == 0 {
		f.Fatalf("the older version has given the session %+v", s)
	}
	f.bind(mqtt.Exchange, old.Name, "cmd")
	restart := func() {
		f.stop(f.nodes...)
		f.start(f.nodes...)
		f.takeClients(f.nodes...)
		f.converge(f.nodes[0])
	}
	f.flags = nil
	restart()
	f.do(f.nodes[0], meta.Finalize{})
	f.RunFor(10 * time.Second)
	f.resume(0, "truck").leave()
	restart()
	f.expectNoGapNorPassing()
}

func TestASubscriberThatCannotKeepUpLosesOnlyItsOldestMessagesWithQoS0(t *testing.T) {
	const frames, frameBytes, framesPerDoor = 1500, 64 << 10, 5
	scenes := map[string]func(g gadget, isSlow bool){
		"it reads nothing": func(g gadget, isSlow bool) { g.SetStalled(isSlow) },
		"it only reads":    func(gadget, bool) {},
	}
	for name, setSlow := range scenes {
		for kind, traits := range map[string][]trait{"clean": {clean}, "persistent": nil} {
			t.Run(name+", "+kind, func(t *testing.T) {
				t.Parallel()
				f := fleet{newRig(t, 1, 3)}
				f.takeClients(f.nodes...)
				viewer, camera := f.connect(0, "viewer", traits...).subscribe("frames", 0).subscribe("doors", 1), f.connect(1, "camera")
				var doors, wantedDoors []string
				var unacked []devicetest.Message
				seenFrames, lastFrame := 0, ""
				viewer.Acks, viewer.OnMessage = false, func(m devicetest.Message) {
					if m.Key == "doors" {
						doors, unacked = append(doors, m.Body), append(unacked, m)
					} else {
						seenFrames, lastFrame = seenFrames+1, strings.TrimSpace(m.Body)
					}
				}
				setSlow(viewer, true)
				for i := range frames {
					camera.publish("frames", fmt.Sprintf("%*d", frameBytes, i))
					if f.RunFor(10 * time.Millisecond); i%framesPerDoor == 0 || i < 200 {
						wantedDoors = append(wantedDoors, fmt.Sprint(i))
						camera.publish("doors", fmt.Sprint(i))
					}
				}
				f.RunFor(5 * time.Second)
				n := f.nodes[0]
				list := call(f.rig, n, func(done func(*meta.QueueList, error)) { n.Feed.Queues(meta.QueueQuery{}, done) })
				if stored := list.Queues[0].Stats.Bytes; stored > 24<<20 {
					f.Fatalf("the session stores %d MiB", stored>>20)
				}
				viewer.Acks = true
				setSlow(viewer, false)
				for _, m := range unacked {
					viewer.Ack(m)
				}
				f.RunFor(10 * time.Second)
				dropped := int(f.exits(traffic.MaxLen))
				if !slices.Equal(doors, wantedDoors) || lastFrame != fmt.Sprint(frames-1) || seenFrames+dropped != frames {
					f.Fatalf("it has got %d of %d doors, and %d frames up to %s; %d are counted as dropped", len(doors), len(wantedDoors), seenFrames, lastFrame, dropped)
				}
			})
		}
	}
}

func TestASubscriberLosesNothingOfTheBacklogThatItFinds(t *testing.T) {
	t.Parallel()
	f := fleet{newRig(t, 1, 3)}
	f.takeClients(f.nodes...)
	f.connect(0, "viewer").subscribe("frames", 0).leave()
	const frames = 600
	f.connect(1, "camera").publish("frames", slices.Repeat([]string{strings.Repeat("x", 64<<10)}, frames)...)
	f.do(f.nodes[0], meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 1 << 20}})
	viewer := f.knock(0, "viewer")
	viewer.SetStalled(true)
	f.RunFor(10 * time.Second)
	viewer.SetStalled(false)
	if f.RunFor(10 * time.Second); len(viewer.Messages) != frames {
		f.Fatalf("it has got %d of %d messages", len(viewer.Messages), frames)
	}
}

func TestAWillDoesNotKeepItsSuccessorFromMakingRoom(t *testing.T) {
	for name, node := range map[string]int{"at its node": 1, "at another": 2} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				const positions = 400
				monitor := f.connect(0, "monitor").subscribe("state", 1)
				tracker := f.connect(1, "tracker", withWill("state", "offline")).subscribe("position", 1)
				tracker.Acks = false
				f.connect(0, "van").publish("position", slices.Repeat([]string{strings.Repeat("x", 1000)}, positions)...)
				f.do(f.nodes[0], meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 100_000}})
				f.RunFor(10 * time.Second)
				tracker.Drop()
				monitor.expect()

				tracker = f.knock(node, "tracker")
				tracker.Acks = true
				tracker.Publish("state", 1, false, "online")
				if monitor.expectWithin(30*time.Second, "offline", "online"); len(tracker.Messages) != positions {
					f.Fatalf("the tracker has got %d of %d messages", len(tracker.Messages), positions)
				}
			})
		})
	}
}

func TestTheMetadataOwnsASessionsSubscriptions(t *testing.T) {
	eachFleet(t, func(f fleet) {
		van, queue := f.connect(1, "van").subscribe("cmd", 1), mqtt.QueueName("van", 1)
		for _, key := range []string{"news", "weather"} {
			f.bind(mqtt.Exchange, queue, key)
			f.do(f.nodes[0], meta.Bind{Binding: meta.Binding{VHost: "/", Source: mqtt.Exchange, Destination: queue, Key: key, Args: amqp.Table{"note": "an operator's"}}})
		}
		van.answer(van.askToUnsubscribe("news"))
		van.subscribe("weather", 0).leave()
		van = f.resume(2, "van")
		van.publish("news", "unwanted")
		van.publish("weather", "rain")
		van.expect("rain~")
	})
}

func TestWhatWasStoredForASubscriptionKeepsItsQoSAfterAnUnsubscribe(t *testing.T) {
	eachFleet(t, func(f fleet) {
		van := f.connect(1, "van").subscribe("cmd", 1).subscribe("news", 0)
		van.Acks = false
		van.publish("cmd", slices.Repeat([]string{"fills the window"}, 128)...)
		van.publish("news", "stored")
		van.answer(van.askToUnsubscribe("news"))
		held := van.Messages
		van.Messages = nil
		for _, m := range held {
			van.Ack(m)
		}
		van.expect("stored~")
	})
}

func TestASharedSubscriptionIsRefused(t *testing.T) {
	eachFleet(t, func(f fleet) {
		if g := f.connect(1, "worker"); g.answer(g.Subscribe("$share/workers/jobs", 1))[0] != mqtt.Refused {
			f.Fatal("it was granted")
		}
	})
}

func TestALargeMessageIsRetainedAndALargerOneWithQoS0IsPassedOn(t *testing.T) {
	t.Parallel()
	f := fleet{newRig(t, 1, 3)}
	f.takeClients(f.nodes...)
	large := strings.Repeat("x", 2<<20)
	gateway := f.connect(0, "gateway")
	gateway.retain("devices", large)
	home := f.connect(1, "home", clean).subscribe("devices", 1)
	gateway.Publish("devices", 0, true, large+"x")
	if f.RunFor(2 * time.Second); len(home.Messages) != 2 || home.Messages[0].Body != large || home.Messages[1].Body != large+"x" {
		f.Fatalf("the subscriber has got %d messages", len(home.Messages))
	}
	f.connect(2, "late", clean).subscribe("devices", 1).expect()
	gateway.Publish("devices", 1, true, large+"x")
	gateway.expectClosed("a retained message has")
}

func TestASubscriberThatHasCaughtUpLosesNothingMore(t *testing.T) {
	t.Parallel()
	f := fleet{newRig(t, 1, 3)}
	f.takeClients(f.nodes...)
	viewer, camera := f.connect(0, "viewer").subscribe("frames", 1).subscribe("alarms", 0), f.connect(1, "camera")
	viewer.Acks = false
	viewer.SetStalled(true)
	camera.publish("frames", slices.Repeat([]string{"small"}, 130)...)
	f.RunFor(3 * time.Second)
	for range 700 {
		camera.publish("frames", strings.Repeat("x", 64<<10))
		f.RunFor(10 * time.Millisecond)
	}
	f.RunFor(3 * time.Second)
	viewer.Acks = true
	for _, m := range viewer.Messages {
		viewer.Ack(m)
	}
	viewer.SetStalled(false)
	f.RunFor(5 * time.Second)
	viewer.Messages = nil
	camera.publish("alarms", "fire")
	viewer.expect("fire~")
}

func TestAStalledSubscriberStaysBoundedAfterItsNodeHasPaused(t *testing.T) {
	t.Parallel()
	f := fleet{newRig(t, 1, 5)}
	f.takeClients(f.nodes...)
	n, name := f.nodes[0], meta.DeclareQueue{VHost: "/", Name: mqtt.QueueName("viewer", 1)}
	f.connect(0, "viewer").subscribe("frames", 0).leave()
	_, others := f.holders(f.do(n, name).Queue.Group)
	home := others[len(others)-1]
	viewer, camera := f.resume(slices.Index(f.nodes, home), "viewer"), f.connect(0, "camera")
	viewer.IsOutOfReach, viewer.OnMessage = true, func(devicetest.Message) {}
	viewer.SetStalled(true)
	film := func(frames int) {
		for range frames {
			camera.publish("frames", strings.Repeat("x", 64<<10))
			f.RunFor(10 * time.Millisecond)
		}
	}
	film(100)
	home.loop.Pause()
	f.RunFor(6 * time.Second)
	home.loop.Resume()
	f.RunFor(3 * time.Second)
	film(900)
	f.RunFor(5 * time.Second)
	list := call(f.rig, n, func(done func(*meta.QueueList, error)) { n.Feed.Queues(meta.QueueQuery{}, done) })
	if stored := list.Queues[0].Stats.Bytes; stored > 24<<20 || viewer.IsClosed {
		f.Fatalf("the session stores %d MiB, and its client's error is %v", stored>>20, viewer.Err)
	}
}

// stalledViewers has devices that read nothing at a node with little memory for deliveries, and publishes some megabytes to them.
func stalledViewers(t *testing.T, viewers int, qos byte, frames int) (stored, unacked []int64) {
	f := fleet{newRig(t, 1, 3, func(c *Config) { c.Plan.Receiving = 8 << 20 })}
	f.takeClients(f.nodes...)
	for i := range viewers {
		g := f.connect(0, fmt.Sprint("viewer", i)).subscribe("frames", qos).subscribe("alarms", 0)
		g.Acks, g.OnMessage = false, func(devicetest.Message) {}
		g.SetStalled(true)
	}
	camera := f.connect(1, "camera")
	for range frames {
		camera.publish("frames", strings.Repeat("x", 8<<10))
		f.RunFor(2 * time.Millisecond)
	}
	f.RunFor(10 * time.Second)
	n := f.nodes[0]
	for _, q := range call(f.rig, n, func(done func(*meta.QueueList, error)) { n.Feed.Queues(meta.QueueQuery{}, done) }).Queues {
		stored, unacked = append(stored, q.Stats.Bytes), append(unacked, int64(q.Stats.Unacked))
	}
	return stored, unacked
}

func TestSheddingTakesLittleMemoryFromOtherConsumers(t *testing.T) {
	t.Parallel()
	if _, unacked := stalledViewers(t, 3, 1, 3500); slices.Max(unacked) > 128 {
		t.Fatalf("the viewers hold %v messages", unacked)
	}
}

func TestSheddingNeedsNoMemoryThatStalledSubscribersHold(t *testing.T) {
	t.Parallel()
	if stored, _ := stalledViewers(t, 6, 0, 3500); slices.Max(stored) > 22<<20 {
		t.Fatalf("the sessions store %v bytes", stored)
	}
}
