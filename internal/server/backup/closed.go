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
	standInPrefix  = "ended."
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
	q.Name.Name = standInName(closedName(q.Group, q.Name.Name))
	q.saved.Name = q.Name
	q.Definition, err = json.Marshal(map[string]any{"vhost": q.Name.VHost, "name": q.Name.Name, "durable": true, "arguments": args})
	return err
}

// separateNamesakes is for a backup with a closed queue, and with the queue that an earlier restore has made in its place.
// Both were saved under one name, and each needs a queue of its own. The later one gets its group's number too.
func (d *definitions) separateNamesakes(queues []*savedQueue) error {
	defined, isTaken := d.byIdentity("queues"), map[meta.Name]bool{}
	for _, q := range where(queues, func(q *savedQueue) bool { return strings.HasPrefix(q.Name.Name, standInPrefix) }) {
		definition := defined[identity{VHost: q.Name.VHost, Name: q.Name.Name}]
		if !isTaken[q.Name] || definition == nil {
			isTaken[q.Name] = true
			continue
		}
		var fields map[string]any
		if err := json.Unmarshal(definition, &fields); err != nil {
			return err
		}
		q.Name.Name = standInName(meta.ClosedName(q.Group, strings.TrimPrefix(q.Name.Name, standInPrefix)))
		fields["name"] = q.Name.Name
		text, _ := json.Marshal(fields) // It was JSON before.
		d.lists["queues"] = append(d.lists["queues"], item{identity{VHost: q.Name.VHost, Name: q.Name.Name}, text})
	}
	return nil
}

func standInName(closed string) string {
	name := strings.TrimPrefix(closed, "amq.")
	return strings.ToValidUTF8(name[:min(len(name), nameBytesMax)], "")
}
