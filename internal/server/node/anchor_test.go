package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
)

func newAnchor(t *testing.T) anchorDir {
	return anchorDir{filepath.Join(t.TempDir(), "anchors"), slog.New(slog.DiscardHandler)}
}

func TestAReceiptLastsUntilTheNextIsStored(t *testing.T) {
	a := newAnchor(t)
	for _, want := range []trust.Receipt{{}, {Boot: 5, Seq: 2}, {Boot: 5, Seq: 3}, {}} {
		if err := a.StoreReceipt(7, want); err != nil {
			t.Fatal(err)
		}
		if _, got, err := a.Load(7); got != want || err != nil {
			t.Errorf("stored %v, and found %v and %v", want, got, err)
		}
	}
}

func TestAnAnchorThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	a := newAnchor(t)
	if err := os.MkdirAll(a.markPath(7), 0o700); err != nil { // Even root cannot read that as a file.
		t.Fatal(err)
	}
	if _, _, err := a.Load(7); err == nil {
		t.Error("there was no error")
	}
}

func TestAnAnchorDirThatCannotBeMadeHoldsNothingUp(t *testing.T) {
	a := newAnchor(t)
	if err := os.WriteFile(a.dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := a.StoreReceipt(7, trust.Receipt{Boot: 5, Seq: 2}); err != nil {
		t.Error(err)
	}
	if mark, receipt, err := a.Load(7); mark != (ident.Mark{}) || receipt != (trust.Receipt{}) || err != nil {
		t.Errorf("found %v, %v and %v", mark, receipt, err)
	}
}

func TestNoAnchorIsKeptInsideTheDataDirectory(t *testing.T) {
	data, log := t.TempDir(), slog.New(slog.DiscardHandler)
	for dir, kept := range map[string]bool{data: false, filepath.Join(data, "anchors"): false, data + "-anchors": true} {
		if a := openAnchorDir(dir, data, log); (a != nil) != kept {
			t.Errorf("for %s it returned %v", dir, a)
		}
	}
}
