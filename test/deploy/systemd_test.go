package deploy_test

import (
	"os"
	"regexp"
	"testing"
)

// Go ends a panic with the status 2, and a fatal signal with others.
func TestTheUnitRestartsANodeAfterEveryFailure(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/systemd/drover.service")
	if !regexp.MustCompile(`(?m)^Restart=(on-failure|always)$`).Match(unit) {
		t.Error("the unit restarts nothing:", err)
	}
	if line := regexp.MustCompile(`(?m)^(RestartPreventExitStatus|SuccessExitStatus)=.*`).Find(unit); line != nil {
		t.Errorf("the unit exempts some failures: %s", line)
	}
}
