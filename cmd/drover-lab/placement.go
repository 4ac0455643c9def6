package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/observe"
	"github.com/drover-mq/drover/test/lab/rig"
	"github.com/drover-mq/drover/test/lab/timeline"
)

// surveyMargin is how long before a fault the placement is read, besides twice the time that reading it took before.
const surveyMargin = time.Second

// placementSurvey learns where the queues' copies are when some nodes fail.
// The balancer moves copies under load, so a reading from before the load is out of date by then.
type placementSurvey struct {
	client observe.Client
	failed map[string]bool
	log    io.Writer

	queues []history.Placement // the last reading that succeeded
	took   time.Duration
}

func (s *placementSurvey) read(ctx context.Context) error {
	began := time.Now()
	queues, err := s.client.Queues(ctx)
	if err == nil {
		s.queues, s.took = queues, time.Since(began)
	}
	return err
}

// atFault reads the placement again just before the fault. It accepts no answer after the fault,
// because that could excuse a queue which lost its majority by the cluster's own later steps.
func (s *placementSurvey) atFault(ctx context.Context, fault time.Time) []history.Placement {
	ctx, cancel := context.WithDeadline(ctx, fault)
	defer cancel()
	earlier := s.withoutMajority()
	err := rig.Sleep(ctx, time.Until(fault)-surveyMargin-2*s.took)
	if err == nil {
		err = s.read(ctx)
	}
	if err != nil {
		fmt.Fprintf(s.log, "WARNING: queues are judged by their placement before the load, since it could not be read at the fault: %v\n", err)
	} else {
		fmt.Fprintf(s.log, "%v before the fault, %d of the cluster's queues are placed so as to lose their majority; %d were before the load\n",
			time.Until(fault).Round(time.Millisecond), s.withoutMajority(), earlier)
	}
	return s.queues
}

func (s *placementSurvey) withoutMajority() (count int) {
	for _, q := range s.queues {
		if !timeline.HasMajority(q, s.failed) {
			count++
		}
	}
	return count
}
