package broker

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

func TestALetterGoesBackRoundALoopAsOftenAsItWentRound(t *testing.T) {
	known.Bug(t, "move-back-goes-round-a-loop-once", "the letter stays")
	r := newRig(t)
	a := r.connect(1)
	a.durable("a", deadLetterTo("b", 0))
	a.durable("b", deadLetterTo("a", 0))
	a.send("", "a", "m")
	for i, step := range "abaBAB" { // It is rejected in a small letter's queue, and moved back from a capital's.
		r.settle()
		letter := a.mustGet(strings.ToLower(string(step)), false)
		if step >= 'a' {
			a.Settle(letter.Tag, false, Reject)
		} else if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved {
			t.Fatalf("at step %d the letter stays: %v", i, err)
		}
	}
}

func TestAStoppedImportRefusesOnlyWhatItWillRoute(t *testing.T) {
	known.Bug(t, "stopped-import-refuses-unroutable-results", "still being made by an import")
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
}
