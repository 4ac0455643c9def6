package logsink

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// reader takes lines once resume is closed, unless it has failed.
type reader struct {
	resume  chan struct{}
	failure error
	text    strings.Builder
}

func (r *reader) Write(line []byte) (int, error) {
	if <-r.resume; r.failure != nil {
		return 0, r.failure
	}
	return r.text.Write(line)
}

func newSink() (*Sink, *reader) {
	r := &reader{resume: make(chan struct{})}
	return New(r, func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) }), r
}

func TestAStalledReaderHoldsNobodyUpAndCostsNoLineInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 5000
		sink, r := newSink()
		log, began := sink.Logger().With("cell", 1), time.Now()
		for range flood {
			log.Info("noise", "text", strings.Repeat("x", 1000))
		}
		log.Info(AuditMessage, "action", "add user")
		dropped := sink.Dropped()
		if took := time.Since(began); took > writePatience || dropped.Lines < flood/2 || dropped.AuditLines > 0 {
			t.Errorf("it took %v, and dropped %+v", took, dropped)
		}

		close(r.resume)
		sink.Flush()
		text := r.text.String()
		isTold := strings.Contains(text, fmt.Sprintf("lines=%d audit_lines=0", dropped.Lines))
		if !isTold || strings.Count(text, "noise") != flood-dropped.Lines || !strings.HasSuffix(text, "action=\"add user\"\n") || sink.Dropped().Lines > 0 {
			t.Errorf("the log begins %.2000q", text)
		}
	})
}

func TestLinesThatCannotBeWrittenAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink, r := newSink()
		r.failure = syscall.EPIPE
		close(r.resume)
		sink.Logger().Info(AuditMessage)
		sink.Logger().Info("noise")
		r.failure = nil
		if sink.Logger().Info("again"); !strings.Contains(r.text.String(), "lines=2 audit_lines=1") {
			t.Errorf("the log is %q", r.text.String())
		}
	})
}
