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

// A restore of a backup that was made just after a recovery begins the same wait for routes as the recovery did.
func TestAPublishWhoseRouteMayBeForgottenIsNotConfirmed(t *testing.T) {
	known.Bug(t, "forgotten-bindings-drop-publishes", "confirms")
	r := newRig(t)
	a := r.connect(0)
	a.durable("q", nil)
	begun, _ := r.apply(meta.BeginRestore{RestoreScope: meta.RestoreScope{Backup: "b"}})
	if _, err := r.apply(meta.NoteFills{Number: begun.Ticket, AwaitsRoutes: true}); err != nil {
		t.Fatal(err)
	}
	r.settle()
	a.sendLoosely("amq.direct", "forgotten")
	r.settle()
	a.wantConfirms("-")
}
