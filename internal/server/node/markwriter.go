package node

import (
	"sync"

	"github.com/drover-mq/drover/internal/base/ident"
)

// markWriter stores marks on a goroutine of its own, in order, so that a disk which hangs holds nobody up.
// A mark that is overtaken while it waits is skipped.
type markWriter struct {
	mu        sync.Mutex
	next      *ident.Mark
	isRunning bool
}

func (w *markWriter) submit(mark ident.Mark, store func(ident.Mark)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.next = &mark
	if !w.isRunning {
		w.isRunning = true
		go w.run(store)
	}
}

func (w *markWriter) run(store func(ident.Mark)) {
	for mark := w.take(); mark != nil; mark = w.take() {
		store(*mark)
	}
}

// take returns nil if no mark waits. The goroutine must then end.
func (w *markWriter) take() *ident.Mark {
	w.mu.Lock()
	defer w.mu.Unlock()
	mark := w.next
	w.next, w.isRunning = nil, mark != nil
	return mark
}
