package health

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestRefusalsWarnOnlyWhileTheyKeepHappening(t *testing.T) {
	m, now := NewMonitor("n1", nil), time.Duration(0)
	pass := func(d time.Duration) Severity {
		for end := now + d; now < end; now += time.Second {
			m.ReviewRefusals(now)
		}
		return Worst(m.Warnings())
	}
	refusal := fmt.Errorf("no room (%w)", MaxQueues)
	for range 5 {
		if m.Refused(LimitOf(refusal), refusal.Error()); pass(2*time.Minute) != OK {
			t.Fatal("rare refusals raised a warning")
		}
	}
	for i := range 5 {
		if m.Refused(LimitOf(refusal), refusal.Error()); (pass(30*time.Second) == Degraded) != (i >= 2) {
			t.Fatalf("after %d refusals: %v", i+1, m.Warnings())
		}
	}
	if text := m.Warnings()[0].Message; !strings.Contains(text, "no room (limit: max-queues)") {
		t.Error(text)
	}
	if pass(time.Minute) != OK || m.Refusals(MaxQueues) != 10 {
		t.Error(m.Warnings(), m.Refusals(MaxQueues))
	}
}

func TestEveryLimitIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/limits.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range Limits() {
		if !strings.Contains(string(page), "`"+string(l)+"`") {
			t.Errorf("docs/limits.md does not name %s", string(l))
		}
	}
}
