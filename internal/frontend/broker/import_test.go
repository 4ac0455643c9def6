package broker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// The binding that the publisher needs is the last of more than a command holds.
func TestAnImportedExchangeTakesNoMessageUntilItHasAllItsBindings(t *testing.T) {
	for name, c := range map[string]struct{ bindings, keyBytes int }{"many": {1200, 0}, "large": {490, 250}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			queue := strings.Repeat("q", 1+c.keyBytes)
			r.connect(1).durable(queue, nil)
			d, key := meta.Definitions{Exchanges: []meta.Exchange{{VHost: "/", Name: "x", Type: "direct", Durable: true}}}, ""
			for i := range c.bindings {
				key = fmt.Sprint(i, strings.Repeat("k", c.keyBytes))
				d.Bindings = append(d.Bindings, meta.Binding{VHost: "/", Source: "x", Destination: queue, Key: key})
			}
			var commands []meta.Import
			for _, part := range (meta.Import{Definitions: d}).Split() {
				encoded, _ := meta.EncodeCommand(part)
				commands = append(commands, part.Refine(len(encoded))...)
			}
			load := func(command meta.Import) {
				if result, err := r.apply(command); err != nil || len(result.Skipped) > 0 {
					t.Fatal(err, result.Skipped)
				}
			}
			if len(commands) < 2 {
				t.Fatal("one command is enough")
			}
			for range 2 { // The import stops before its last command, and is repeated.
				for _, command := range commands[:len(commands)-1] {
					load(command)
					a, tx := r.connect(1), r.connect(0)
					a.ok(a.exchange(ExchangeDeclare{Name: "x", Type: "direct", Durable: true}))
					a.send("x", key, "too soon")
					r.settle()
					a.wantConfirms("-")
					wantRefusal(t, a.failed, "404 import")
					tx.do(tx.TxSelect)
					tx.send("", queue, "half of a transaction")
					tx.send("x", key, "too soon")
					wantRefusal(t, tx.try(tx.TxCommit), "404 import")
				}
			}
			load(commands[len(commands)-1])
			load(commands[0]) // A further repeat does not close it again.
			a := r.connect(1)
			a.send("x", key, "m")
			r.settle()
			r.wantQueue(queue, "m")
		})
	}
}

func TestNothingIsConfirmedIntoAPartlyBoundExchangeByWayOfAnother(t *testing.T) {
	r := newRig(t)
	a, tx := r.connect(1), r.connect(0)
	a.durable("q", nil)
	x := meta.Exchange{VHost: "/", Name: "x", Type: "fanout", Durable: true, Unfinished: true}
	bindings := []meta.Binding{{VHost: "/", Source: "x", Destination: "q"}, {VHost: "/", Source: "amq.fanout", Destination: "x", ToExchange: true}}
	if _, err := r.apply(meta.Import{Definitions: meta.Definitions{Exchanges: []meta.Exchange{x}, Bindings: bindings}}); err != nil {
		t.Fatal(err)
	}
	a.send("amq.fanout", "", "too soon")
	a.send("", "q", "elsewhere")
	r.settle()
	a.wantConfirms("-+")
	tx.do(tx.TxSelect)
	tx.send("amq.fanout", "", "too soon")
	wantRefusal(t, tx.try(tx.TxCommit), "404 import")
}

// The policy that gives "inner" an alternate is still staged, so the new binding must not keep messages from the alternate of "front".
func TestANewBindingKeepsNoMessageFromAnAlternateUntilItIsOpened(t *testing.T) {
	for _, innerExists := range []bool{false, true} {
		r := newRig(t)
		a, tx := r.connect(1), r.connect(0)
		a.ok(a.exchange(ExchangeDeclare{Name: "front", Type: "fanout", Durable: true, Args: amqp.Table{"alternate-exchange": "amq.fanout"}}))
		if innerExists {
			a.ok(a.exchange(ExchangeDeclare{Name: "inner", Type: "direct", Durable: true}))
		}
		a.durable("q", nil)
		begun, err := r.apply(meta.BeginImport{Claims: []meta.Claim{{VHost: "/", File: "f"}}})
		if err == nil {
			_, err = r.apply(meta.Import{Ticket: begun.Ticket, Definitions: meta.Definitions{
				Exchanges: []meta.Exchange{{VHost: "/", Name: "inner", Type: "direct", Durable: true}},
				Bindings:  []meta.Binding{{VHost: "/", Source: "inner", Destination: "q", Key: "k"}, {VHost: "/", Source: "front", Destination: "inner", ToExchange: true}},
			}})
		}
		if err != nil {
			t.Fatal(err)
		}
		a.send("front", "other", "reaches no queue")
		a.send("amq.direct", "", "unroutable, as ever")
		r.settle()
		a.wantConfirms("-+")
		tx.do(tx.TxSelect)
		tx.send("front", "other", "reaches no queue")
		wantRefusal(t, tx.try(tx.TxCommit), "404 import")
		a.durable("kept", nil)
		if _, err := r.apply(meta.Bind{Binding: meta.Binding{VHost: "/", Source: "amq.fanout", Destination: "kept"}}); err != nil {
			t.Fatal(err)
		}
		b := r.connect(1)
		b.send("front", "k", "for the alternate")
		r.settle()
		b.wantConfirms("+")
		r.wantQueue("kept", "for the alternate")
	}
}
