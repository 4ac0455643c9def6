package migrate

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// The mover copies definitions only at its start. After that it watches the source's, and writes none.
// See journal/migrate-copies-definitions-once.md.

const (
	compareEvery = 3 * time.Second
	// compareRest is how many times as long as a comparison the mover rests after it.
	compareRest = 10
)

// watch is what the last comparison has shown. failure is set if the API has failed since. Job.mu guards it.
type watch struct {
	changes, orphans []string
	failure          error
}

// watchDefinitions compares the source with what was copied, again and again, until stop is called.
func (j *Job) watchDefinitions(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for rest := compareEvery; sleep(ctx, rest); {
			began := time.Now()
			_ = j.compareDefinitions(ctx) // The report has the error.
			_ = j.moveRetained(ctx)       // The last call counts.
			rest = max(compareEvery, compareRest*time.Since(began))
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// compareDefinitions finds what has changed at the source.
func (j *Job) compareDefinitions(ctx context.Context) error {
	latest := definitions{}
	if err := list(ctx, j.From, http.MethodGet, "/api/definitions", nil, &latest); err != nil {
		err = fmt.Errorf("the mover cannot tell whether the source's definitions have changed: %w", err)
		j.update(func() { j.watch.failure = err })
		return err
	}
	changes, orphans := changesBetween(j.named(j.source), j.named(latest), j.Skip), missingQueues(j.definitions, latest)
	j.update(func() { j.watch = watch{changes: changes, orphans: orphans} })
	return nil
}
