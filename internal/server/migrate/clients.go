package migrate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// Drover speaks only AMQP and MQTT, and knows only the users in its own catalog. The survey names the source's clients that need more.

// protocolV1 is how the management API names AMQP 1.0.
const protocolV1 = "AMQP 1-0"

// connection is a client in the management API.
type connection struct {
	Protocol, User, VHost string
	Channels              float64
	Address               string `json:"name"`
	Mechanism             string `json:"auth_mechanism"`
	Host                  any    `json:"peer_host"`
	Name                  string `json:"user_provided_name"`
	Container             string `json:"container_id"`
}

func (c connection) speaksMQTT() bool { return strings.Contains(c.Protocol, "MQTT") }

// problem says why the client cannot simply be pointed at Drover, if it cannot.
func (c connection) problem(hasPassword map[string]bool) string {
	switch {
	case c.Protocol == "":
		return "" // It has yet to log in.
	case strings.HasPrefix(c.Protocol, "Direct"):
		return "These clients run inside RabbitMQ, as shovels and federation links do, and Drover has no such plugins (docs/shovels.md)"
	case strings.Contains(c.Protocol, "MQTT 5"):
		return "These clients speak MQTT 5, and can connect to Drover only with MQTT 3.1.1 (docs/mqtt.md)"
	case !c.speaksAMQP() && !c.speaksMQTT():
		return fmt.Sprintf("These clients speak %s, and cannot connect to Drover", c.Protocol)
	case c.speaksMQTT() && hasPassword[c.User]:
		return "These clients speak MQTT, and start at Drover without a session. There a dot in their topics is a slash in a routing key (docs/mqtt.md)"
	case c.Mechanism == "EXTERNAL", c.Mechanism == "ANONYMOUS":
		return fmt.Sprintf("These clients log in by %s, which Drover allows only once it is switched on (docs/operations.md)", c.Mechanism)
	case c.Mechanism != "" && c.Mechanism != "PLAIN" && c.Mechanism != "AMQPLAIN":
		return fmt.Sprintf("These clients log in by %s, which Drover lacks", c.Mechanism)
	case !hasPassword[c.User]:
		return "RabbitMQ does not keep the passwords of these clients, as with LDAP or OAuth 2, so they need new logins at Drover, or its single sign-on (docs/single-sign-on.md)"
	case c.Protocol == protocolV1:
		return "These clients speak " + protocolV1 + ". Check that Drover serves their addresses, and that they use no filters. With --allow-conversion their messages move as AMQP 0-9-1 shows them, without fields such as the subject (docs/amqp-1-0.md)"
	}
	return ""
}

// listClients leaves out a killed mover's connections, which are about to end. It does without a list only if the source's login has no limit.
func (j *Job) listClients(ctx context.Context) error {
	read := func(b Broker, clients *[]connection) error {
		err := list(ctx, b, http.MethodGet, "/api/connections", nil, clients)
		*clients = slices.DeleteFunc(*clients, func(c connection) bool { return c.Name == ownName || c.Container == ownName })
		if err != nil {
			j.note("A broker does not list its connections, so clients of other protocols may have been missed, and none counts against a limit: %v", err)
		}
		return err
	}
	if err := read(j.From, &j.fromClients); err != nil && slices.ContainsFunc(j.sourceLogins(), func(u item) bool { return len(limitsOf(u)) > 0 }) {
		return err
	}
	_ = read(j.To, &j.toClients) // The note has the error.
	return nil
}

// noteClients looks at the clients that are connected now, and at the listeners and logins that others may use.
func (j *Job) noteClients(ctx context.Context) error {
	if j.fromProduct.isDrover {
		return nil
	}
	if !j.toProduct.isDrover {
		source, err := listenersOf(ctx, j.From)
		j.listRabbitMQsDevices(slices.ContainsFunc(source, isMQTT))
		return err
	}
	hasPassword := map[string]bool{}
	for _, u := range j.source.items("users") {
		hasPassword[u.text("name")] = u.text("password_hash") != ""
	}
	affected := map[string][]string{}
	for _, c := range j.fromClients {
		if problem := c.problem(hasPassword); problem != "" {
			affected[problem] = append(affected[problem], fmt.Sprintf("%s (user '%s', vhost '%s')", cmp.Or(c.Name, fmt.Sprint(c.Host)), c.User, c.VHost))
		}
	}
	for _, problem := range slices.Sorted(maps.Keys(affected)) {
		j.noteQueues(slices.Compact(slices.Sorted(slices.Values(affected[problem]))), problem)
	}
	return j.noteListeners(ctx)
}

func isMQTT(listener string) bool { return strings.Contains(listener, "mqtt") }

func listenersOf(ctx context.Context, b Broker) (protocols []string, _ error) {
	var overview struct{ Listeners []struct{ Protocol string } }
	err := b.API(ctx, http.MethodGet, "/api/overview", nil, &overview)
	for _, l := range overview.Listeners {
		protocols = append(protocols, l.Protocol)
	}
	return protocols, err
}

func (j *Job) noteListeners(ctx context.Context) error {
	source, sourceErr := listenersOf(ctx, j.From)
	target, targetErr := listenersOf(ctx, j.To)
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return err
	}
	j.listRabbitMQsDevices(slices.ContainsFunc(source, isMQTT))
	if slices.ContainsFunc(source, isMQTT) && !slices.ContainsFunc(target, isMQTT) {
		j.note("RabbitMQ also listens for MQTT. The target's node has no port for that yet: see docs/mqtt.md.")
	}
	served := []string{"amqp", "amqp/ssl", "clustering", "clustering/ssl", "http", "https", "http/prometheus", "https/prometheus"}
	others := map[string]bool{}
	for _, protocol := range source {
		if !slices.Contains(served, protocol) && !isMQTT(protocol) {
			others[protocol] = true
		}
	}
	if len(others) > 0 {
		j.note("RabbitMQ also listens for %s, which Drover does not. Look for clients that are not connected now. "+
			"If one reads a queue that it has named itself, give that to --skip.", strings.Join(slices.Sorted(maps.Keys(others)), ", "))
	}
	var auth struct {
		OAuth bool `json:"oauth_enabled"`
	}
	if j.From.API(ctx, http.MethodGet, "/api/auth", nil, &auth) == nil && auth.OAuth {
		j.note("RabbitMQ's management API takes OAuth 2 logins. Give Drover's nodes the same settings, with --oauth-settings (docs/single-sign-on.md).")
	}
	return nil
}
