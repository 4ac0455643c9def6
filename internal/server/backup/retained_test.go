package backup

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/mqtt"
)

func (c *cluster) Retained(_ context.Context, q meta.RetainedQuery) (meta.RetainedPage, error) {
	return q.Answer(c.metadata), nil
}

func (r *rig) retain(topic, body string) {
	m, err := mqtt.NewMessage(topic, 1, []byte(body))
	r.must(err)
	r.order(meta.PutRetained{VHost: "/", Messages: []amqp.Message{m}})
}

func (r *rig) retainedBodies() (bodies []string) {
	now, err := (&taking{Job: r.job(), defined: r.definitions()}).readRetained(r.t.Context())
	r.must(err)
	for _, m := range now["/"] {
		bodies = append(bodies, string(m.Body()))
	}
	return bodies
}

func TestRetainedMessagesAreRestoredAndReplaceNoNewerOne(t *testing.T) {
	for _, active := range []version.Number{version.Sixth, version.Seventh} {
		r := newRig(t)
		r.active = active
		restoreBesideANewerOne(t, r)
	}
}

func restoreBesideANewerOne(t *testing.T, r *rig) {
	retain := r.retain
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
	got := r.retainedBodies()
	if !slices.Equal(got, want) || report.Retained != len(want) {
		t.Errorf("a restore of %d has left %q", report.Retained, got)
	}
}

func (r *rig) definitions() *definitions {
	d, err := exportDefinitions(r.t.Context(), r.cluster)
	r.must(err)
	return d
}

func TestARepeatedRestoreBringsBackNoRetainedMessageThatWasCleared(t *testing.T) {
	r := newRig(t)
	r.active = version.Seventh
	r.retain("command", "reboot")
	r.retain("config", "route")
	saved := r.take()
	r.retain("config", "")
	r.restore(saved, RestoreOptions{})
	r.retain("command", "")
	for _, o := range []RestoreOptions{{}, {Selection: Selection{VHost: "/"}}, {OverwriteDefinitions: true}, {}} {
		r.restore(saved, o)
		if got := r.retainedBodies(); !slices.Equal(got, []string{"route"}) {
			t.Fatalf("a repeat with %+v has left %q", o, got)
		}
	}
	r.restore(saved, RestoreOptions{Again: true})
	if got := r.retainedBodies(); !slices.Equal(got, []string{"reboot", "route"}) {
		t.Errorf("a restore that starts over has left %q", got)
	}
}

func TestARestoreEndsAlthoughRetainedMessagesFindNoRoom(t *testing.T) {
	r := newRig(t)
	r.active = version.Seventh
	r.retain("config", "route")
	saved := r.take()
	r.retain("config", "")
	r.catalogBytesMax = 1
	if gaps := r.restore(saved, RestoreOptions{}).Gaps; len(gaps) != 1 || len(r.metadata.OpenRestores()) > 0 {
		t.Fatalf("its gaps are %v, and these are unfinished: %v", gaps, r.metadata.OpenRestores())
	}
	r.catalogBytesMax = 0
	if gaps := r.restore(saved, RestoreOptions{}).Gaps; len(gaps) > 0 || len(r.retainedBodies()) != 1 {
		t.Errorf("the repeat has left %q, with the gaps %v", r.retainedBodies(), gaps)
	}
}

func TestARestoreThatOverwritesReplacesOnceWhatAPlainOneHasKept(t *testing.T) {
	r := newRig(t)
	r.active = version.Seventh
	r.retain("config", "good")
	saved := r.take()
	r.retain("config", "bad")
	r.restore(saved, RestoreOptions{})
	for _, want := range []string{"good", "later"} {
		r.restore(saved, RestoreOptions{OverwriteDefinitions: true})
		r.want(r.retainedBodies(), "["+want+"]")
		r.retain("config", "later")
	}
}
