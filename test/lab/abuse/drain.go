package abuse

import (
	"context"
	"fmt"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// serving returns the nodes that clients use.
func (s *Stage) serving() []*cluster.Node {
	if s.config.Drain {
		return s.Nodes()[:2]
	}
	return s.Nodes()
}

// drains is what came of those during one act.
type drains struct {
	took      []time.Duration
	peakBytes int64 // of the nodes that are gone
	err       error
}

// startDrains replaces the third rack's node again and again, if the stage is for that. Stop waits for the current drain.
func (s *Stage) startDrains(ctx context.Context) (stop func() drains) {
	if !s.config.Drain {
		return func() drains { return drains{} }
	}
	playing, end := context.WithCancel(ctx)
	result := make(chan drains)
	go func() {
		var d drains
		for d.err == nil && (playing.Err() == nil || len(d.took) == 0) {
			d.err = s.replaceLast(ctx, &d)
		}
		result <- d
	}()
	return func() drains {
		end()
		return <-result
	}
}

func (s *Stage) replaceLast(ctx context.Context, d *drains) error {
	leaving := s.last()
	fresh, err := s.Add(leaving.Rack)
	if err != nil {
		return err
	}
	if err := await(ctx, fresh.Name+" is ready", func() bool { return fresh.API().Ready(ctx) == nil }); err != nil {
		return err
	}
	began := time.Now()
	if _, err := cluster.Output(s.Command(ctx, s.Nodes()[1], "drain", leaving.Name)); err != nil {
		return fmt.Errorf("%s was not drained: %w", leaving.Name, err)
	}
	d.took, d.peakBytes = append(d.took, time.Since(began)), max(d.peakBytes, leaving.PeakBytes())
	leaving.Kill()
	return nil
}

// last returns the node that was added last.
func (s *Stage) last() *cluster.Node {
	nodes := s.Nodes()
	return nodes[len(nodes)-1]
}
