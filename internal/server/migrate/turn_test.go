package migrate

import (
	"context"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

func TestAQueueCanBeRenewedWhileItsWorkerWaitsForTheTarget(t *testing.T) {
	q := new(queue)
	out := &sender{link: &link{broker: &Broker{URLs: []url.URL{dyingNode(t)}}}, queue: q}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	q.turn.Lock()
	go func() {
		q.turn.Lock()
		cancel()
		q.turn.Unlock()
	}()
	_ = out.openOutOfTurn(ctx)
	if q.turn.Unlock(); ctx.Err() != context.Canceled {
		t.Error("nobody else had a turn")
	}
}

func TestRenewalsDoNotCrowdTheSourcesLogin(t *testing.T) {
	known.Bug(t, "migrate-renewals-crowd-the-login", "beside 2 workers there are 48 connections")
	for workers, want := range map[int]int{32: 24 + 24, 2: 24 + 1} {
		j := &Job{Config: Config{Parallel: 32}, workers: make([]*worker, workers)}
		for i := range 24 {
			j.queues = append(j.queues, &queue{Account: Account{VHost: fmt.Sprint(i)}, expiry: time.Hour})
		}
		if got := len(j.keptByPlace()); got != want {
			t.Errorf("beside %d workers there are %d connections, want %d", workers, got, want)
		}
	}
}
