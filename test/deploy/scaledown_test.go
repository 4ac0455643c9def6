package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestScalingDownDeletesOnlyVolumesThatAreKnownToBeClean(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("the script needs jq")
	}
	for name, c := range map[string]struct {
		node              string
		succeeds, deletes bool
	}{
		"clean":           {`"live": true`, true, true},
		"set-aside files": {`"live": true, "set_aside_total": 1`, false, false},
		"not running":     {`"live": false`, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			// Shell functions stand in for the two programs.
			const standIns = `drover() { [ "$1" != status ] || echo "$STATUS"; }; kubectl() { echo "kubectl $*"; }; . "$0"`
			cmd := exec.Command("sh", "-c", standIns, filepath.FromSlash("../../deploy/kubernetes/scale-down.sh"), "5")
			cmd.Env = append(os.Environ(), `STATUS={"nodes": [{"name": "drover-4", "live": true}, {"name": "drover-5", `+c.node+`}]}`)
			out, err := cmd.CombinedOutput()
			if (err == nil) != c.succeeds || strings.Contains(string(out), "delete pvc data-drover-5") != c.deletes {
				t.Errorf("it ended with %v:\n%s", err, out)
			}
		})
	}
}
