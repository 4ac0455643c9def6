package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

func TestAStoppedImportRefusesOnlyWhatItWillRoute(t *testing.T) {
	r := newRig(t)
	tx := r.connect(0)
	tx.durable("q", nil)
	begun, err := r.apply(meta.BeginImport{Claims: []meta.Claim{{VHost: "/", File: "f"}}})
	if err == nil {
		_, err = r.apply(meta.Import{Ticket: begun.Ticket, Definitions: meta.Definitions{Bindings: []meta.Binding{{VHost: "/", Source: "amq.direct", Destination: "q", Key: "new"}}}})
	}
	if err != nil {
		t.Fatal(err)
	}
	tx.do(tx.TxSelect)
	tx.send("amq.direct", "nobody's", "result")
	tx.do(tx.TxCommit)

	// The node has its lease by now, and must hear of a later batch.
	if _, err = r.apply(meta.Import{Ticket: begun.Ticket, Definitions: meta.Definitions{Bindings: []meta.Binding{{VHost: "/", Source: "amq.direct", Destination: "q", Key: "later"}}}}); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"new", "later"} {
		tx := r.connect(0)
		tx.do(tx.TxSelect)
		tx.send("amq.direct", key, "result")
		if _, err := call(tx, func(done func(bool, *amqp.Error)) { tx.TxCommit(func(err *amqp.Error) { done(false, err) }) }); err == nil {
			t.Errorf("a message with the key %q was dropped", key)
		}
	}
}

func TestAStoppedImportOfAnothersAlternateRefusesNothing(t *testing.T) {
	known.Bug(t, "stopped-import-refuses-unroutable-results", "still being made by an import")
	r := newRig(t)
	tx := r.connect(0)
	tx.durable("q", nil)
	begun, err := r.apply(meta.BeginImport{Claims: []meta.Claim{{VHost: "/", File: "f"}}})
	if err == nil {
		_, err = r.apply(meta.Import{Ticket: begun.Ticket, Definitions: meta.Definitions{
			Policies: []meta.Policy{{VHost: "/", Name: "p", Pattern: "^other$", Definition: amqp.Table{"alternate-exchange": "amq.fanout"}}},
			Bindings: []meta.Binding{{VHost: "/", Source: "amq.direct", Destination: "q", Key: "new"}},
		}})
	}
	if err != nil {
		t.Fatal(err)
	}
	tx.do(tx.TxSelect)
	tx.send("amq.direct", "nobody's", "result")
	tx.do(tx.TxCommit)
}
