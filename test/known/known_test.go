package known

import (
	"errors"
	"regexp"
	"testing"
)

func TestAMarkedTestRunsAndMayFail(t *testing.T) {
	Bug(t, "example", "lost [0-9]+ messages")
	t.Fatal("lost 3 messages")
}

func TestOnlyTheNamedFailureIsAccepted(t *testing.T) {
	failed := errors.New("exit status 1")
	for _, c := range []struct {
		name, output string
		ended        error
		accepted     bool
	}{
		{"the bug", "lost 3 messages", failed, true},
		{"a pass", "lost 0 messages", nil, false},
		{"another failure", "no leader", failed, false},
		{"a race beside the bug", "WARNING: DATA RACE\nlost 3 messages", failed, false},
		{"a hang after the bug", "lost 3 messages\npanic: test timed out", failed, false},
	} {
		if err := judge(regexp.MustCompile("lost [0-9]+ messages"), c.output, c.ended); (err == nil) != c.accepted {
			t.Errorf("%s: judged %v", c.name, err)
		}
	}
}
