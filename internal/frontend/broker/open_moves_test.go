package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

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
