package backup

import (
	"context"
	"encoding/json"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// A closed queue is in no export, but may hold the only copy of dead letters, results and jobs. So a backup has an ordinary
// queue in its place, with the same route. A restore needs no rule for that one: it passes the letters on, and then expires.
// If it has jobs, whose workers are gone, it stays for an operator.

const (
	standInExpires = time.Minute
	nameBytesMax   = 255
)

func isClosedName(name string) bool { return strings.HasPrefix(name, meta.ClosedPrefix) }

func closedName(g ident.Group, name string) string {
	if isClosedName(name) {
		return name
	}
	return meta.ClosedName(g, name)
}

// find looks a queue up under its name, and then under the one that it has if it is closed. It returns nil if it is sealed.
func (j *Job) find(ctx context.Context, q *remote) (*Queue, error) {
	for _, name := range []string{q.Name.Name, closedName(q.Group, q.Name.Name)} {
		now, err := j.Cluster.Queues(ctx, Query{VHost: q.Name.VHost, Name: name, WithClosed: true})
		if err != nil {
			return nil, err
		}
		if len(now.Queues) > 0 && now.Queues[0].Group == q.Group {
			return &now.Queues[0], nil
		}
	}
	return nil, nil
}

// standIn gives a capture the name and the definition of the queue that takes a closed one's place.
func (q *tracked) standIn() error {
	state, err := queue.Restore(q.saved.State)
	if err != nil {
		return err
	}
	args := map[string]any{}
	if s := state.LetterSettings(); s.DeadLetter {
		if args["x-dead-letter-exchange"] = s.DeadLetterExchange; s.ReplacesKey {
			args["x-dead-letter-routing-key"] = s.DeadLetterKey
		}
		if state.KeepsUnroutable() {
			args["x-dead-letter-strategy"] = "at-least-once"
		}
	}
	if state.Count(queue.Queued) == 0 {
		args["x-expires"] = standInExpires.Milliseconds()
	}
	name := strings.TrimPrefix(closedName(q.Group, q.Name.Name), "amq.")
	q.Name.Name = strings.ToValidUTF8(name[:min(len(name), nameBytesMax)], "")
	q.saved.Name = q.Name
	q.Definition, err = json.Marshal(map[string]any{"vhost": q.Name.VHost, "name": q.Name.Name, "durable": true, "arguments": args})
	return err
}
