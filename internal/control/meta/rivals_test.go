package meta

import (
	"strings"
	"testing"
)

// After a restore that was meant, the other history may be one node without any metadata.
func TestTheAdviceOnTwoHistoriesErasesNeither(t *testing.T) {
	advice := Rivals{{ID: 7, Name: "n4", Addr: "h:1"}}.Advice()
	if strings.Contains(advice, "empty") || !strings.Contains(advice, "still serves") || !strings.Contains(advice, "restore that was meant") {
		t.Error(advice)
	}
}
