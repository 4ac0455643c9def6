package broker

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
)

func (r *rig) token(name string, life time.Duration, scopes string) *auth.Token {
	return auth.NewToken(name, strings.Fields(scopes), r.nodes[1].loop.Wall().Add(life), func() bool { return true })
}

// connectWith closes the connection when it is revoked, as a front end must, and leaves the reason in failed.
func (r *rig) connectWith(token *auth.Token) (a *app) {
	c, err := r.nodes[1].broker.ConnectWithToken(token, "/", func(err *amqp.Error) {
		a.failed = err
		a.conn.Evict(nil)
	})
	if err != nil {
		r.t.Fatal(err)
	}
	return r.open(c)
}

func TestAConsumerEndsWithItsLastTokenEvenWithoutTheMetadata(t *testing.T) {
	r := newRig(t)
	admin := r.connect(0)
	admin.durable("q", nil)
	a := r.connectWith(r.token("ann", 25*time.Second, "read:*/q"))
	a.ok(a.consume(Consume{Queue: "q"}))
	r.nodes[1].cut = true
	r.world.RunFor(20 * time.Second)
	a.ok(a.conn.Renew(r.token("ann", 25*time.Second, "read:*/q")))
	admin.send("", "q", "before")
	r.world.RunFor(24900 * time.Millisecond)
	a.ok(a.failed)

	r.world.RunFor(200 * time.Millisecond)
	wantRefusal(t, a.failed, "320 the token expired")
	admin.send("", "q", "after")
	r.settle()
	wantStrings(t, "deliveries", bodies(a.deliveries), "before")
	r.wantQueue("q", "before*", "after")
}

func TestARequestCannotOvertakeTheExpiry(t *testing.T) {
	r := newRig(t)
	a := r.connectWith(r.token("ann", 5*time.Second, "write:*/* read:*/* configure:*/*"))
	a.durable("q", nil)
	a.send("", "q", "before")
	a.conn.bearer.timer.Stop() // It is late, as after a pause.
	r.world.RunFor(6 * time.Second)
	a.send("", "q", "after")
	wantRefusal(t, refusal(r.open(a.conn).get("q", true)), "320 the token expired")
	r.wantQueue("q", "before")
	wantRefusal(t, refusal(a.b.ConnectWithToken(a.conn.bearer.token, "/", nil)), "530 the token expired")
}

func TestARenewalChangesRightsAtOnce(t *testing.T) {
	r := newRig(t)
	a := r.connectWith(r.token("ann", time.Hour, "configure:*/* read:*/* write:*/*/* tag:impersonator"))
	a.durable("q", nil)
	a.ok(a.consume(Consume{Queue: "q"}))
	direct, topic, posing := r.open(a.conn), r.open(a.conn), r.open(a.conn)
	publish := func() {
		direct.send("amq.direct", "", "")
		topic.send("amq.topic", "", "")
		posing.sendWith("", "", "", amqp.Properties{UserID: "admin"})
		r.settle()
	}
	publish()
	a.ok(cmp.Or(direct.failed, topic.failed, posing.failed))

	a.ok(a.conn.Renew(r.token("ann", time.Hour, "write:*/amq.default write:*/amq.topic/mine")))
	wantRefusal(t, a.failed, "403 read access to queue 'q'")
	publish()
	wantRefusal(t, direct.failed, "403 write access to exchange")
	wantRefusal(t, topic.failed, "403 write access to topic")
	wantRefusal(t, posing.failed, "406 user_id")
	wantRefusal(t, a.conn.Renew(r.token("ann", time.Hour, "read:other/*")), "530 access to vhost '/' refused")
}

func TestScopesLimitTheKeysOfTopicExchangesOnly(t *testing.T) {
	r := newRig(t)
	r.connect(0).durable("q", nil)
	token := r.token("ann", time.Hour, "write:*/* read:*/* read:*/amq.topic/eu.* write:*/amq.topic/eu.* write:other/*/* write:*/other/*")
	a := r.connectWith(token)
	a.ok(a.bind(Binding{Source: "amq.direct", Destination: "q", Key: "us"}))
	a.ok(a.bind(Binding{Source: "amq.topic", Destination: "q", Key: "eu.#"}))
	a.send("amq.direct", "us", "direct")
	r.settle()
	a.send("amq.topic", "eu.fr", "topic")
	r.settle()
	a.sendWith("amq.topic", "eu.fr", "copied", amqp.Properties{Headers: amqp.Table{"CC": []any{"us"}}})
	r.settle()
	wantRefusal(t, a.failed, "403 write access to topic 'us'")
	wantRefusal(t, r.connectWith(token).bind(Binding{Source: "amq.topic", Destination: "q", Key: "#"}), "403 read access to topic '#'")
	wantRefusal(t, r.connectWith(r.token("ann", time.Hour, "write:*/*")).publishing("amq.topic", amqp.Properties{}), "403 needs a scope with routing keys")
	r.wantQueue("q", "direct", "topic")
}

func TestDeletingAVHostShutsTokensOut(t *testing.T) {
	r := newRig(t)
	token := r.token("ann", time.Hour, "configure:*/*")
	a := r.connectWith(token)
	a.durable("q", nil)
	if result, err := r.apply(meta.DeleteVHost{Name: "/", QueuesFirst: true}); len(result.Remaining) != 1 {
		t.Fatal(result, err)
	}
	wantRefusal(t, a.failed, "320 is being deleted")
	var err error
	if r.state, err = meta.Restore(r.state.Snapshot()); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, refusal(a.b.ConnectWithToken(token, "/", nil)), "530 is being deleted")

	if _, err := r.apply(meta.PutVHost{Name: "/"}); err != nil {
		t.Fatal(err)
	}
	r.connectWith(token).durable("q", nil)
}

// BenchmarkPublishWithToken has a local user beside scopes with and without a routing key.
func BenchmarkPublishWithToken(b *testing.B) {
	for name, scopes := range map[string]string{"local": "", "keys": "write:*/*/*", "no keys": "write:*/*"} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b)
			a := r.connect(1)
			if scopes != "" {
				a = r.connectWith(r.token("ann", time.Hour, scopes))
			}
			m := amqp.NewMessage("amq.direct", "q", nil, []byte("body"))
			for b.Loop() {
				if _, err := a.acceptor.accept(m, false); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestATokenGetsOnlyLimitsFromLocalUsers(t *testing.T) {
	r := newRig(t)
	token := r.token("admin", time.Hour, "write:*/amq.default")
	first := r.connectWith(token)
	r.addUser("oauth:admin", ".*")
	for limit, user := range []string{"admin", "oauth:admin"} {
		if _, err := r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{User: user}, Kind: meta.MaxConnections, Value: int64(limit)}}); err != nil {
			t.Fatal(err)
		}
	}
	first.do(first.conn.Admit)
	wantRefusal(t, first.try(r.connectWith(token).conn.Admit), "530 user connection limit (1)")
	wantRefusal(t, refusal(r.connectWith(token).declare(QueueDeclare{Name: "q"})), "403 refused for user 'oauth:admin'")
	first.sendWith("", "", "", amqp.Properties{UserID: "oauth:admin"})
	r.settle()
	first.wantConfirms("+")
	wantRefusal(t, r.connectWith(token).publishing("", amqp.Properties{UserID: "admin"}), "406 user_id")
	poser := r.connectWith(r.token("oauth:bob", time.Hour, "write:*/*"))
	wantRefusal(t, poser.publishing("", amqp.Properties{UserID: "oauth:bob"}), "406 user_id")
}
