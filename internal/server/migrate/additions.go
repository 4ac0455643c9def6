package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// Publishers move while Config.Follow runs. The target would drop what they send along a route that the source has gained since the run began.

const (
	additionsEvery = 3 * time.Second
	// additionsRest is how many times as long as a look at the source the mover rests after it.
	additionsRest = 10
)

var routeSections = []string{"vhosts", "exchanges", "queues", "bindings"}

// followAdditions gives the target the source's new routes until stop is called, and once more then.
func (j *Job) followAdditions(ctx context.Context) (stop func() error) {
	following, cancel := context.WithCancel(ctx)
	done := make(chan error)
	go func() {
		known := j.source
		for rest := additionsEvery; ; {
			isLast := !sleep(following, rest)
			began := time.Now()
			latest, err := j.copyAdditions(ctx, known)
			if err == nil {
				known = latest
			}
			j.update(func() { j.lacksAdditions = err })
			if rest = max(additionsEvery, additionsRest*time.Since(began)); isLast {
				done <- err
				return
			}
		}
	}()
	return func() error {
		cancel()
		return <-done
	}
}

// copyAdditions returns the source's latest export.
func (j *Job) copyAdditions(ctx context.Context, known definitions) (latest definitions, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("the target may lack routes that the source has gained during this run: %w", err)
		}
	}()
	if err := list(ctx, j.From, http.MethodGet, "/api/definitions", nil, &latest); err != nil {
		return nil, err
	}
	if vhost, _ := rabbit.UnfinishedIn(latest); vhost != "" {
		return nil, errors.New("an import at the source has not finished")
	}
	part := &Job{Config: j.Config, toProduct: j.toProduct, definitions: additions(known, latest), workers: []*worker{{to: link{broker: &j.To}}}}
	defer part.Close()
	if part.definitions == nil {
		return latest, nil
	}
	if !j.toProduct.isDrover {
		if err := list(ctx, j.To, http.MethodGet, "/api/definitions", nil, &part.existing); err != nil {
			return nil, err
		}
		part.adaptToRabbitMQ(part.existing)
	}
	if err := part.copyDefinitions(ctx); err != nil {
		return nil, err
	}
	j.update(func() { j.refused = append(j.refused, part.refused...) })
	return latest, part.bindExactly(ctx)
}

// additions returns a file with the vhosts and the routes that an export has gained, or nil. It leaves out auto-delete queues, which their subscribers declare.
func additions(known, latest definitions) definitions {
	added, count := definitions{}, 0
	for _, key := range []string{"rabbit_version", "product_name"} {
		if latest[key] != nil {
			added[key] = latest[key]
		}
	}
	for _, section := range routeSections {
		if latest[section] == nil {
			continue
		}
		had := map[string]bool{}
		for _, i := range known.items(section) {
			had[i.String()] = true
		}
		added[section] = latest[section]
		added.filter(section, func(i item) bool { return !had[i.String()] })
	}
	fleeting := map[[2]string]bool{}
	for _, q := range latest.items("queues") {
		fleeting[[2]string{q.text("vhost"), q.text("name")}] = slices.Equal(q["auto_delete"], []byte("true"))
	}
	added.removeQueues(func(key [2]string) bool { return fleeting[key] })
	for _, section := range routeSections {
		count += len(added.items(section))
	}
	if count == 0 {
		return nil
	}
	return added
}

func (i item) String() string {
	text, _ := json.Marshal(i) // It was JSON before.
	return string(text)
}
