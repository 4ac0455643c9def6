package gateway

import (
	"sync"
	"time"
)

// batch is a list on its way from one goroutine to another.
type batch[T any] struct {
	items []T
	// readyAt is when the loop gave a batch of outputs to the writer.
	readyAt time.Duration
	// A batch of events goes to a conn, and has taken turnBytes of its budget. Its run gives them, and is made only once.
	to        *conn
	turnBytes int64
	run       func()
}

// batchPool lends batches, so that a connection keeps none from its busiest moment.
type batchPool[T any] struct{ pool sync.Pool }

func (p *batchPool[T]) get() *batch[T] {
	if b, ok := p.pool.Get().(*batch[T]); ok {
		return b
	}
	return new(batch[T])
}

func (p *batchPool[T]) put(b *batch[T]) {
	clear(b.items)
	b.items, b.to = b.items[:0], nil
	p.pool.Put(b)
}

var (
	eventBatches  batchPool[event]
	outputBatches batchPool[output]
)
