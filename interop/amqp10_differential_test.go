//go:build interop

package interop

import (
	"cmp"
	"os"
	"os/exec"
	"strings"
	"testing"
)

const (
	badAddress   = "link ended: amqp:invalid-field"
	unauthorized = "session ended: amqp:unauthorized-access"
)

// deliberateIn10 has, by scene, Drover's result for each step in which it differs on purpose. docs/amqp-1-0.md and its page of exact rules list them.
var deliberateIn10 = map[string]map[string]string{
	"addresses": {
		"target /exchanges/inner": unauthorized, "to /exchanges/inner": unauthorized, "source /queues/": badAddress,
	},
	"outcomes": {
		"released comes back as":             "released again 1",
		"modified comes back as":             "modified again 1",
		"rejected comes back as":             "rejected first 0",
		"undeliverable comes back as":        "undeliverable first 0",
		"both comes back as":                 "both first 0",
		"annotated-dead comes back as":       "annotated-dead first 0",
		"annotated has the annotations":      "[None, None, None]",
		"annotated-dead has the annotations": "[None, 'rejected', 'annotated-dead']",
	},
	"permissions": {"inspect, theirs": unauthorized},
	"endings":     {"unsettled at the end of its link": "m again 1"},
	"settlement":  {"an aborted transfer": "['accepted', ['the next first 0']]", "settling second": "0"},
	"refusals": {
		"a missing vhost":   "connection ended: amqp:not-allowed",
		"another user's ID": "rejected",
		"no message":        "rejected",
		"no body":           "accepted",
		"a filter":          "link ended: amqp:not-implemented",
	},
}

// TestAMQP10BehavesAsOnRabbitMQ4 plays the same scenes on both brokers, and requires that every difference is a deliberate one.
func TestAMQP10BehavesAsOnRabbitMQ4(t *testing.T) {
	t.Parallel()
	node, rabbit := startCluster(t, 3).node(1), startRabbitMQ4(t, 1).side
	drover := side{api: apiOf(node), urls: []string{node.AMQPURL()}}
	for _, admin := range []api{drover.api, rabbit.api} {
		for _, user := range []string{"player", "limited"} {
			admin.do(t, "PUT /api/users/"+user, `{"password": "correct-horse", "tags": ""}`, nil)
		}
	}
	for _, scene := range strings.Fields(runScenes(t)) {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			compareScenes(t, playScene(t, drover, scene), playScene(t, rabbit, scene), deliberateIn10[scene])
		})
	}
}

func runScenes(t *testing.T, args ...string) string {
	cmd := exec.Command("python3", append([]string{"-B", "clients/amqp10/proton/scenes.py"}, args...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "PYTHONUTF8=1", "PYTHONPATH=../out/interop/proton:../out/interop/python"), t.Output()
	out, err := cmd.Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("%q: %v, after:\n%s", args, err, out)
	}
	return string(out)
}

type observation struct{ step, result, remark string }

func playScene(t *testing.T, broker side, scene string) (all []observation) {
	broker.api.do(t, "PUT /api/vhosts/"+scene, `{}`, nil)
	broker.api.do(t, "PUT /api/permissions/"+scene+"/player", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	broker.api.do(t, "PUT /api/permissions/"+scene+"/limited", `{"configure": "^mine", "write": "^mine", "read": "^mine"}`, nil)
	for line := range strings.Lines(runScenes(t, as(broker.urls[0], "player", "correct-horse", "/"), scene)) {
		line, remark, _ := strings.Cut(strings.TrimSpace(line), " # ")
		step, result, _ := strings.Cut(line, ": ")
		all = append(all, observation{step, result, remark})
	}
	return all
}

func compareScenes(t *testing.T, drover, rabbit []observation, deliberate map[string]string) {
	if len(drover) != len(rabbit) {
		t.Fatalf("Drover's steps are %q, and RabbitMQ's %q", drover, rabbit)
	}
	differences := 0
	for i, ours := range drover {
		theirs := rabbit[i]
		if ours.result != theirs.result {
			differences++
		}
		const both = "%s\nDrover:   %s %.200s\nRabbitMQ: %s %.200s"
		if ours.result != cmp.Or(deliberate[ours.step], theirs.result) {
			t.Errorf(both, ours.step, ours.result, ours.remark, theirs.result, theirs.remark)
		} else if *differentialTell {
			t.Logf(both, ours.step, ours.result, ours.remark, theirs.result, theirs.remark)
		}
	}
	wantEqual(t, "the number of differences", differences, len(deliberate))
}
