package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/mqtt"
	"github.com/drover-mq/drover/test/known"
)

// limitTopics makes a user that may use all queues and exchanges, but at one exchange only some keys.
func (f fleet) limitTopics(user, exchange, keys string) {
	n := f.nodes[0]
	f.do(n, meta.PutUser{User: meta.User{Name: user}})
	f.do(n, meta.PutPermission{Permission: meta.Permission{User: user, VHost: "/", Configure: ".*", Write: ".*", Read: ".*"}})
	f.do(n, meta.PutTopicPermission{Permission: meta.TopicPermission{User: user, VHost: "/", Exchange: exchange, Write: keys, Read: keys}})
	f.RunFor(time.Second)
}

func (f fleet) bind(source, queue, key string) {
	f.do(f.nodes[0], meta.Bind{Binding: meta.Binding{VHost: "/", Source: source, Destination: queue, Key: key}})
}

func TestAWillIsAPublishOfItsAuthor(t *testing.T) {
	eachFleet(t, func(f fleet) {
		n := f.nodes[0]
		f.do(n, meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "control", Type: "topic", Durable: true}})
		f.do(n, meta.Bind{Binding: meta.Binding{VHost: "/", Source: mqtt.Exchange, Destination: "control", ToExchange: true, Key: "doors.#"}})
		doors := f.client(n, f.declare(n, "doors"))
		f.bind("control", "doors", "#")
		doors.consume()
		f.limitTopics("fleet", "control", `^doors\.{client_id}$`)

		f.connect(1, "a", as("fleet"), withWill("doors/b", "forged")).Drop()
		f.connect(4, "c", as("fleet"), withWill("doors/b", "forged"))
		f.connect(4, "d", as("fleet"), withWill("doors/d", "own"))
		f.crash(f.nodes[4])
		f.RunFor(20 * time.Second)
		if len(doors.got) != 1 || string(amqp.Message(doors.got[0].Payload).Body()) != "own" {
			f.Fatalf("the queue has got %q", doors.bodies)
		}
		refused := uint64(0)
		for _, n := range f.nodes[:4] {
			for _, x := range n.Broker.Traffic().Answer(traffic.Query{Subject: traffic.OfExits}).Exits {
				if x.User == "fleet" && x.Client.GivenName != "" {
					refused += x.Messages[traffic.Refused]
				}
			}
		}
		if refused != 2 {
			f.Fatalf("%d wills are counted as their author's refusals", refused)
		}
	})
}

func TestTheWillOfADeletedUserAndARefusedRetainedMessageAreCounted(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.limitTopics("fleet", mqtt.Exchange, `^own$`)
		g := f.connect(1, "a", as("fleet"))
		g.Publish("other", 0, true, "forbidden")
		g.expectClosed("ACCESS_REFUSED")
		f.connect(1, "b", as("fleet"), withWill("own", "gone"))
		f.do(f.nodes[0], meta.DeleteUser{Name: "fleet"})
		if f.RunFor(5 * time.Second); f.exits(traffic.ChannelError) != 2 {
			f.Fatalf("%d refusals are counted", f.exits(traffic.ChannelError))
		}
	})
}

func TestANameMeansTheSameInAPermissionAsInATopic(t *testing.T) {
	for _, variable := range []string{"{username}", "{client_id}"} {
		t.Run(variable, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				const name = "pump7.north"
				f.limitTopics(name, mqtt.Exchange, `^devices\.`+variable+`\.`)
				watcher := f.connect(0, "watcher").subscribe("devices/#", 1)
				g := f.connect(1, name, as(name), withWill("devices/pump7.north/state", "gone")).subscribe("devices/pump7.north/#", 1)
				if granted := g.answer(g.Subscribe("devices/pump7/north/#", 1))[0]; granted != mqtt.Refused {
					f.Fatal("it may read the topics of another device")
				}
				g.publish("devices/pump7.north/state", "own")
				g.Publish("devices/pump7/north/state", 1, false, "forged")
				g.expectClosed("ACCESS_REFUSED")
				watcher.expect("own", "gone")
			})
		})
	}
}

func TestAClientIDWithAWildcardLevelWidensNoPermission(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.limitTopics("fleet", mqtt.Exchange, `^devices\.{client_id}$`)
		if g := f.connect(1, "a/#", as("fleet")); g.answer(g.Subscribe("devices/a/#", 1))[0] != mqtt.Refused {
			f.Fatal("it may read all topics of another device")
		}
	})
}

func TestADeadLetterKeepsItsPublishersClientID(t *testing.T) {
	eachFleet(t, func(f fleet) {
		n := f.nodes[0]
		f.limitTopics("fleet", "again", `^trucks\.{client_id}$`)
		f.do(n, meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "again", Type: "topic", Durable: true}})
		f.do(n, meta.DeclareQueue{VHost: "/", Name: "waiting", Durable: true, Args: amqp.Table{"x-message-ttl": int64(100), "x-dead-letter-exchange": "again"}})
		f.bind(mqtt.Exchange, "waiting", "trucks.*")
		reports := f.client(n, f.declare(n, "reports"))
		f.bind("again", "reports", "#")
		reports.consume()
		g := f.connect(1, "truck 7.a", as("fleet"))
		g.publish("trucks/another", "forged")
		g.publish("trucks/truck 7.a", "own")
		if f.RunFor(10 * time.Second); len(reports.got) != 1 || string(amqp.Message(reports.got[0].Payload).Unpacked().Body()) != "own" {
			f.Fatalf("the queue has got %q", reports.bodies)
		}
	})
}

func TestACleanSessionGoesByRabbitMQsName(t *testing.T) {
	eachFleet(t, func(f fleet) {
		n := f.nodes[0]
		f.addDevice("van")
		putPolicy := func(name, pattern string) {
			f.do(n, meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: name, Pattern: pattern, ApplyTo: "queues", Definition: amqp.Table{"max-length": int64(5)}}})
		}
		putPolicy("before", `qos0$`)
		f.connect(1, "van", clean, as("van")).subscribe("cmd", 1).subscribe("news", 0)
		f.connect(1, "viewer", clean).subscribe("news", 0)
		putPolicy("after", `^mqtt-subscription-vanqos1$`)
		if g := f.connect(1, "other", clean, as("van")); g.answer(g.Subscribe("cmd", 1))[0] != mqtt.Refused {
			f.Fatal("it may use the session of another client ID")
		}
		f.RunFor(time.Second)
		list := call(f.rig, n, func(done func(*meta.QueueList, error)) { n.Feed.Queues(meta.QueueQuery{}, done) })
		if list.Total != 2 || list.Queues[0].Record.Policy != "after" || list.Queues[1].Record.Policy != "before" {
			f.Fatalf("the queues are %+v", list.Queues)
		}
	})
}

func TestASubscriptionEndsWithThePermissionForIt(t *testing.T) {
	known.Bug(t, "access-outlasts-its-removal", `the client got \["secret"\], want \[\]`)
	eachFleet(t, func(f fleet) {
		f.limitTopics("fleet", mqtt.Exchange, ".*")
		g := f.connect(1, "truck", as("fleet")).subscribe("plans", 1)
		f.limitTopics("fleet", mqtt.Exchange, "^own$")
		f.connect(0, "centre").publish("plans", "secret")
		g.expect()
	})
}

func TestACleanSessionEndsWithThePermissionForItsSubscription(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.limitTopics("fleet", mqtt.Exchange, ".*")
		g := f.connect(1, "truck", as("fleet"), clean).subscribe("own", 1).subscribe("plans", 1)
		other := f.connect(1, "van", as("fleet"), clean).subscribe("own", 1)
		f.limitTopics("fleet", mqtt.Exchange, "^own$")
		centre := f.connect(0, "centre")
		centre.publish("plans", "secret")
		centre.publish("own", "open")
		g.expectClosed("ACCESS_REFUSED")
		g.expect()
		other.expect("open")
	})
}

func TestAUserWithoutARightToAClientIDLocksNobodyOut(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addDevice("old")
		f.addDevice("new")
		former := f.connect(1, "sensor", as("old"))
		f.connect(2, "sensor", as("new"))
		former.expectClosed("another connection")
	})
}

func TestAWillThatIsAcceptedBeforeTheFinalizeIsSent(t *testing.T) {
	t.Parallel()
	f := fleet{newRig(t, 1, 3, func(c *Config) { c.Versions = version.Range{Oldest: version.Second, Newest: version.Sixth} })}
	f.takeClients(f.nodes...)
	f.limitTopics("truck.7", mqtt.Exchange, `^fleet\.{username}$`)
	watcher := f.connect(0, "watcher").subscribe("fleet/#", 1)
	f.dial(1, "a", as("truck.7"), withWill("fleet/truck.7", "not yet")).expectClosed("ACCESS_REFUSED")
	f.connect(1, "a", as("truck.7"), withWill("fleet/truck/7", "gone")).Drop()
	watcher.expect("gone")
}

func TestTheFinalizeRespellsThePermissionsOfOpenConnections(t *testing.T) {
	t.Parallel()
	f := fleet{newRig(t, 1, 3, func(c *Config) { c.Versions = version.Range{Oldest: version.Second, Newest: version.Sixth} })}
	f.limitTopics("truck.7", mqtt.Exchange, `^fleet\.{username}$`)
	f.stop(f.nodes...)
	f.flags = nil
	f.start(f.nodes...)
	f.takeClients(f.nodes...)
	f.converge(f.nodes[0])
	g := f.connect(1, "a", as("truck.7"))
	g.publish("fleet/truck/7", "before")
	f.do(f.nodes[0], meta.Finalize{})
	f.RunFor(10 * time.Second)
	g.publish("fleet/truck.7", "after")
	g.Publish("fleet/truck/7", 1, false, "no longer")
	g.expectClosed("ACCESS_REFUSED")
}
