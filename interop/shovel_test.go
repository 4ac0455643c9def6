//go:build interop

package interop

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestRabbitMQ4ShovelsAsTheManualSays runs the commands of docs/shovels.md, and kills each of the nodes that they name in turn.
func TestRabbitMQ4ShovelsAsTheManualSays(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../docs/shovels.md")
	must(t, err)
	h, rabbit := startCluster(t, 5), startRabbitMQ4(t, 1, "rabbitmq_shovel")
	passwordFile := filepath.Join(t.TempDir(), "depot.pw")
	must(t, os.WriteFile(passwordFile, []byte("secret"), 0o600))
	address := func(name string) string {
		u, err := url.Parse(h.named(name).AMQPURL())
		must(t, err)
		return "secret@" + u.Host
	}
	filled := strings.NewReplacer("depot.pw", passwordFile, "PASSWORD@n1", address("n1"), "PASSWORD@n2", address("n2")).Replace(string(page))

	depot, centre := dial(t, rabbit.urls[0]), dial(t, h.named("n5").AMQPURL())
	depot.queue("orders", nil)
	depot.queue("scans", nil)
	for _, m := range regexp.MustCompile(`(?m)^ +drover (.*)$`).FindAllStringSubmatch(filled, -1) {
		h.command(t, strings.Fields(m[1])...)
	}
	for _, m := range regexp.MustCompile(`(?m)^ +rabbitmqctl set_parameter shovel (\w+) '(.*)'$`).FindAllStringSubmatch(filled, -1) {
		rabbit.nodes[0].ctl(t, "set_parameter", "shovel", m[1], m[2])
	}

	crosses := func(when string) {
		for _, way := range []struct {
			from, to       client
			source, target string
		}{{centre, depot, "to-depot", "orders"}, {depot, centre, "scans", "from-depot"}} {
			missing := map[string]bool{}
			for i := range 20 {
				body := fmt.Sprint(when, i)
				way.from.send("", way.source, body)
				missing[body] = true
			}
			for len(missing) > 0 { // A shovel repeats what a failure has left unacknowledged.
				d := way.to.take(way.target)
				delete(missing, string(d.Body))
				must(t, d.Ack(false))
			}
		}
	}
	crosses("at first")
	h.named("n1").Kill()
	crosses("without n1")
	must(t, h.named("n1").Start())
	h.named("n2").Kill()
	crosses("without n2")
}
