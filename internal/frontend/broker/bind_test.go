package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestABindNeedsNoLookup(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	before := r.nodes[1].requests
	a.ok(a.try(func(done func(*amqp.Error)) { a.Bind(Binding{Source: "amq.direct", Destination: "q"}, done) }))
	if got := r.nodes[1].requests - before; got != 1 {
		t.Errorf("a bind took %d requests", got)
	}
}

func TestABindDoesNotGoByAStaleRecord(t *testing.T) {
	r := newRig(t)
	other := r.connect(0)
	bind := func(name string, replace func()) *amqp.Error {
		a := r.connect(1)
		a.durable(name, nil)
		if _, err := r.apply(meta.DeleteQueue{Group: r.record(name).Group}); err != nil {
			t.Fatal(err)
		}
		replace()
		return a.try(func(done func(*amqp.Error)) { a.Bind(Binding{Source: "amq.direct", Destination: name}, done) })
	}
	if err := bind("locked", func() { other.mustDeclare(QueueDeclare{Name: "locked", Exclusive: true}) }); err == nil || err.Code != amqp.ResourceLocked {
		t.Errorf("binding another connection's exclusive queue gave %v", err)
	}
	if err := bind("gone", func() {}); err == nil || err.Code != amqp.NotFound {
		t.Errorf("binding a deleted queue gave %v", err)
	}
	if err := bind("new", func() { other.durable("new", nil) }); err != nil {
		t.Errorf("binding a queue that was declared again gave %v", err)
	}
	if all := r.state.VHosts.Bindings(meta.Name{VHost: "/", Name: "amq.direct"}); len(all) != 1 || all[0].Group != r.record("new").Group {
		t.Errorf("the bindings are %v", all)
	}
}
