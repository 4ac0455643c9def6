package deploy_test

import (
	"os"
	"regexp"
	"testing"
)

// systemd copies credentials only at the start, so a reload could never find a new one.
func TestTheSystemdExampleReadsNoCertificateFromACopy(t *testing.T) {
	example, err := os.ReadFile("../../deploy/systemd/drover.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if line := regexp.MustCompile(`tls-[a-z-]+: */run/credentials/.*`).Find(example); line != nil {
		t.Errorf("it has %s", line)
	}
}
