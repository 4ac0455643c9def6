package migrate

import (
	"regexp"
	"testing"
)

func TestASkipThatMatchesNothingGetsANote(t *testing.T) {
	for pattern, notes := range map[string]int{"^/orders$": 0, "^orders$": 1} {
		j := &Job{listed: []listed{{VHost: "/", Name: "orders"}}}
		j.Skip = regexp.MustCompile(pattern)
		if err := j.noteIdleSkip(t.Context()); err != nil || len(j.Report().Notes) != notes {
			t.Errorf("%s: %v, and the notes are %q", pattern, err, j.Report().Notes)
		}
	}
}
