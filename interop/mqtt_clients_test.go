//go:build interop

package interop

import (
	"context"
	"encoding/json"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/test/lab/cluster"
)

func TestMQTTClientsFindTheirSessionsAtAnotherNode(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 3, MQTT: true})
	out, err := filepath.Abs("../out")
	must(t, err)
	var urls, webURLs []string
	for _, n := range h.Nodes() {
		urls, webURLs = append(urls, n.MQTTURL()), append(webURLs, n.WebMQTTURL())
	}
	for name, command := range map[string][]string{
		"paho-mqtt":           {"python3", "clients/mqtt/session.py"},
		"MQTT.js in Chromium": {"node", "clients/mqtt/browser.js"},
		"HiveMQ":              {"java", "-cp", out + "/mqtt/hivemq/*", "clients/mqtt/Session.java"},
		"mosquitto":           {"clients/mqtt/mosquitto.sh"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			cmd := exec.CommandContext(ctx, command[0], command[1:]...)
			cmd.Env = append(os.Environ(), "MQTT_URLS="+strings.Join(urls, " "), "WEB_MQTT_URLS="+strings.Join(webURLs, " "), "MQTT_LIB="+out+"/mqtt",
				"PYTHONPATH="+out+"/mqtt/python", "PYTHONDONTWRITEBYTECODE=1", "NODE_PATH="+out+"/interop/node/node_modules")
			if output, err := cmd.CombinedOutput(); err != nil || !strings.HasSuffix(string(output), "passed\n") {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}

// pahoExceptions are the tests of Paho's that Drover does not pass.
var pahoExceptions = []string{
	// Its topic has 65,535 bytes, and a routing key at most 255.
	"Test_OverLengthTopic",
	// These publish without waiting for the SUBACK of another connection. A subscription is replicated, and takes longer than a CONNECT.
	"Test_ResumeSubs", "Test_Ack_After_Disconnect",
	// These demand that a publish is still unanswered a moment later, so they fail whenever the broker is quicker than their own goroutine.
	"Test_cleanUpMids", "Test_cleanUpMids_2",
}

// TestMQTTSuiteOfPaho runs the tests that Paho's Go client has for a broker, at the version in go.mod, unchanged and in the module cache.
func TestMQTTSuiteOfPaho(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	n := h.node(0)

	login, err := url.Parse(n.AMQPURL())
	must(t, err)
	n.Kill()
	n.Flags = map[string]string{"--mqtt": login.Hostname() + ":1883", "--anonymous-user": login.User.Username()} // The suite insists on that port, and has no login.
	must(t, n.Start())
	eventually(t, "the node is ready", func() bool { return n.API().Ready(t.Context()) == nil })

	var module struct{ Dir string }
	description, err := exec.Command("go", "mod", "download", "-json", "github.com/eclipse/paho.mqtt.golang").Output()
	must(t, err)
	must(t, json.Unmarshal(description, &module))
	source, err := os.ReadFile(filepath.Join(module.Dir, "fvt_client_test.go"))
	must(t, err)
	var names []string
	for _, m := range regexp.MustCompile(`(?m)^func (Test\w+)`).FindAllStringSubmatch(string(source), -1) {
		if !slices.Contains(pahoExceptions, m[1]) {
			names = append(names, m[1])
		}
	}
	suite := exec.Command("go", "test", "-json", "-count=1", "-vet=off", "-timeout=3m", "-run=^("+strings.Join(names, "|")+")$", ".")
	suite.Dir, suite.Stderr, suite.Env = module.Dir, t.Output(), append(os.Environ(), "TEST_FVT_ADDR="+login.Hostname())
	events, _ := suite.Output() // The results say what has failed.
	results, outputs := readResults(t, events)
	for _, name := range names {
		if results[name] != "pass" {
			t.Errorf("%s: %s\n%s", name, results[name], outputs[name])
		}
	}
	if len(names) < 30 {
		t.Errorf("only %d tests were found", len(names))
	}
}
