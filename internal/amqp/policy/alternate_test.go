package policy

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAnEmptyNameGivesNoAlternateExchange(t *testing.T) {
	for name, want := range map[string]bool{"": false, "rest": true} {
		if _, ok := new(Set).Alternate(amqp.Table{alternateExchange: name}, Match{}); ok != want {
			t.Errorf("for %q, having an alternate exchange is %t", name, ok)
		}
	}
}
