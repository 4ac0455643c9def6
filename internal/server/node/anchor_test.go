package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
)

func newAnchor(t *testing.T) anchorDir {
	return anchorDir{dir: filepath.Join(t.TempDir(), "anchors"), keepsReceipts: true, log: slog.New(slog.DiscardHandler), marks: new(markWriter)}
}

func (w *markWriter) awaitEnd() {
	for isRunning := true; isRunning; time.Sleep(time.Millisecond) {
		w.mu.Lock()
		isRunning = w.isRunning
		w.mu.Unlock()
	}
}

// Opening a pipe that nobody reads blocks, as any call does on a disk that hangs.
func TestAnAnchorThatHangsHoldsUpNoCallerAndEndsWithTheLatestMark(t *testing.T) {
	a := newAnchor(t)
	pipe := a.markPath(7)
	if err := errors.Join(a.makeIfMissing(), syscall.Mkfifo(pipe, 0o600), os.Link(pipe, pipe+".kept")); err != nil {
		t.Fatal(err)
	}
	for position := range uint64(3) {
		a.StoreMark(7, ident.Mark{Since: 5, Position: position})
	}
	if err := os.Remove(pipe); err != nil {
		t.Fatal(err)
	}
	latest := ident.Mark{Since: 5, Position: 9}
	a.StoreMark(7, latest)
	reader, err := os.OpenFile(pipe+".kept", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	a.marks.awaitEnd()
	if got, _, err := a.Load(7); got != latest || err != nil {
		t.Errorf("it has %v and %v", got, err)
	}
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

// A snapshot of the machine would bring the receipt back with the disk, to excuse a node that has returned since.
func TestOnlyAnAnchorDirThatWasNamedKeepsReceipts(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	log, receipt, mark := slog.New(slog.DiscardHandler), trust.Receipt{Boot: 5, Seq: 2}, ident.Mark{Since: 5, Position: 9}
	named, unnamed := openAnchorDir(defaultAnchorDir(), t.TempDir(), log), openAnchorDir("", t.TempDir(), log)
	if err := errors.Join(named.StoreReceipt(7, receipt), unnamed.StoreReceipt(8, receipt)); err != nil {
		t.Fatal(err)
	}
	if _, got, err := named.Load(7); got != receipt || err != nil {
		t.Errorf("the named directory has %v and %v", got, err)
	}
	if _, got, err := named.Load(8); got != (trust.Receipt{}) || err != nil {
		t.Errorf("the default directory has stored %v and %v", got, err)
	}
	unnamed.StoreMark(7, mark)
	unnamed.(anchorDir).marks.awaitEnd()
	if gotMark, got, err := unnamed.Load(7); gotMark != mark || got != (trust.Receipt{}) || err != nil {
		t.Errorf("the default directory has %v, %v and %v", gotMark, got, err)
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
