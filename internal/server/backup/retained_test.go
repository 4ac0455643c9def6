package backup

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/mqtt"
)

func (c *cluster) Retained(_ context.Context, q meta.RetainedQuery) (meta.RetainedPage, error) {
	return q.Answer(c.metadata), nil
}

func TestRetainedMessagesAreRestoredAndReplaceNoNewerOne(t *testing.T) {
	r := newRig(t)
	r.isSixth = true
	retain := func(topic, body string) {
		m, err := mqtt.NewMessage(topic, 1, []byte(body))
		r.must(err)
		r.order(meta.PutRetained{VHost: "/", Messages: []amqp.Message{m}})
	}
	want := []string{"hidden"}
	retain("$hidden", "hidden")
	for i := range 300 {
		retain(fmt.Sprintf("t/%03d", i), fmt.Sprint(i))
		want = append(want, fmt.Sprint(i))
	}
	saved := r.take()
	retain("$hidden", "")
	for i := range 300 {
		retain(fmt.Sprintf("t/%03d", i), "")
	}
	retain("t/000", "newer")
	want[1] = "newer"

	report := r.restore(saved, RestoreOptions{})
	now, err := (&taking{Job: r.job(), defined: r.definitions()}).readRetained(t.Context())
	r.must(err)
	var got []string
	for _, m := range now["/"] {
		got = append(got, string(m.Body()))
	}
	if !slices.Equal(got, want) || report.Retained != len(want) {
		t.Errorf("a restore of %d has left %q", report.Retained, got)
	}
}

func (r *rig) definitions() *definitions {
	d, err := exportDefinitions(r.t.Context(), r.cluster)
	r.must(err)
	return d
}
