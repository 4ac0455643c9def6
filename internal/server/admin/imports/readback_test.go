package imports_test

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestAnImportListsWhatIsGoneAtItsEnd(t *testing.T) {
	for arguments, want := range map[string]string{``: "queue 'q'", `'x-expires': 5`: ""} {
		r := newRig(t)
		skipped, err := r.run(`'queues': [{'name': 'q', 'arguments': {`+arguments+`}}]`, func() error {
			if q := r.Queues.Lookup(meta.Name{VHost: "/", Name: "q"}); q != nil {
				r.mustDo(meta.DeleteQueue{Group: q.Group})
			}
			return nil
		})
		if listed := strings.Join(skipped, ""); err != nil || !strings.Contains(listed, want) || want == "" && listed != "" {
			t.Errorf("with {%s} it lists %q: %v", arguments, skipped, err)
		}
	}
}
