package scrub

import (
	"io/fs"
	"log/slog"
	"syscall"
	"testing"

	"github.com/drover-mq/drover/internal/base/loop"
)

func TestALackOfDescriptorsIsNoFaultOfTheDisk(t *testing.T) {
	d := NewDiagnosis(loop.NewReal(), slog.New(slog.DiscardHandler))
	for _, errno := range []error{syscall.EMFILE, syscall.ENFILE, syscall.EIO} {
		d.Fault(&fs.PathError{Op: "open", Path: "log", Err: errno})
	}
	if d.Faults() != 1 {
		t.Errorf("it counted %d faults", d.Faults())
	}
}
