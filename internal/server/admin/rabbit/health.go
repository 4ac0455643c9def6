package rabbit

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// Listener is a port of this node.
type Listener struct {
	Protocol, Addr string
	// Expires is when its certificate does, if it has one.
	Expires time.Time
}

// A check returns why it fails, or "".
type check func(*http.Request) (failure string, _ error)

// healthChecks is the part of the API that serves RabbitMQ's health checks.
type healthChecks struct{ api *API }

func (c healthChecks) routes() []web.Route {
	route := func(path string, run check) web.Route {
		return c.api.look(path, func(r *http.Request) (any, error) {
			failure, err := run(r)
			if failure != "" {
				return failedCheck(object{"reason": failure}), err
			}
			return object{"status": "ok"}, err
		})
	}
	const checks = "/api/health/checks/"
	return []web.Route{
		route(checks+"alarms", c.checkAlarms),
		route(checks+"local-alarms", c.checkLocalAlarms),
		route(checks+"virtual-hosts", c.checkReady),
		route(checks+"is-in-service", c.checkReady),
		route(checks+"ready-to-serve-clients", c.checkReady),
		route(checks+"metadata-store/initialized", c.checkReady),
		route(checks+"metadata-store/initialized/with-data", c.checkHasVHost),
		route(checks+"reached-target-cluster-size", c.checkReady), // No size can be set, so the target is RabbitMQ's default of one node.
		route("/api/healthchecks/node", c.checkReady),
		route("/api/healthchecks/node/{name}", c.checkNode),
		route(checks+"node-is-quorum-critical", c.checkQuorumCritical),
		route(checks+"port-listener/{port}", c.checkPort),
		route(checks+"protocol-listener/{protocols}", c.checkProtocols),
		route(checks+"certificate-expiration/{count}/{unit}", c.checkCertificate),
		route("/api/aliveness-test/{vhost}", c.checkAliveness),
	}
}

func failedCheck(body object) web.Answer {
	body["status"] = "failed"
	return web.Answer{Status: http.StatusServiceUnavailable, Body: body}
}

func (c healthChecks) checkHasVHost(r *http.Request) (string, error) {
	if len(c.api.Metadata.Cluster().VHosts) == 0 {
		return "there is no vhost", nil
	}
	return c.checkReady(r)
}

func (c healthChecks) checkReady(*http.Request) (string, error) {
	if err := c.api.Local.Ready(); err != nil {
		return err.Error(), nil
	}
	return "", nil
}

// checkNode can tell of another node only whether it is live.
func (c healthChecks) checkNode(r *http.Request) (string, error) {
	if c.api.dropNodePrefix(r); part(r, "name") == c.api.Node {
		return c.checkReady(r)
	}
	s, err := c.api.Metadata.Status(r.Context())
	if err != nil {
		return err.Error(), nil
	}
	if slices.ContainsFunc(s.Nodes, func(n meta.NodeStatus) bool { return n.Name == part(r, "name") && n.Live }) {
		return "", nil
	}
	return "no node of that name is running", nil
}

// alarm finds what RabbitMQ would call one: a node that is short of disk or memory.
// It gives only the code, since a message may name another team's queue.
func alarm(warnings []health.Warning) string {
	for _, w := range warnings {
		if w.Code == health.DiskFull || w.Code == health.MemoryLow {
			return "an alarm is in effect: " + string(w.Code)
		}
	}
	return ""
}

func (c healthChecks) checkAlarms(r *http.Request) (string, error) {
	s, err := c.api.Metadata.Status(r.Context())
	if err != nil {
		return err.Error(), nil
	}
	if c.api.hasTwoHistories() {
		return "an alarm is in effect: " + string(health.TwoHistories), nil
	}
	return alarm(slices.Concat(c.api.Health.MachineWarnings(), s.Warnings)), nil
}

func (a *API) hasTwoHistories() bool { return len(a.Metadata.Cluster().Rivals.Open()) > 0 }

// checkLocalAlarms is what load balancers ask, so it also fails on a node that takes no clients.
func (c healthChecks) checkLocalAlarms(r *http.Request) (string, error) {
	if failure := alarm(c.api.Health.MachineWarnings()); failure != "" {
		return failure, nil
	}
	return c.checkReady(r)
}

func (c healthChecks) checkQuorumCritical(r *http.Request) (string, error) {
	verdict, err := c.api.Metadata.SafeToStop(r.Context(), meta.StopQuestion{Selection: meta.Selection{Nodes: []string{c.api.Node}}})
	switch {
	case err != nil:
		return err.Error(), nil
	case verdict.Safe || len(meta.Machines(c.api.Metadata.Cluster().Nodes, meta.Node.IsFirst)) == 1:
		return "", nil
	}
	return "the metadata or some queues would lose their majority if this node stopped", nil
}

const noListener = "No active listener"

func (c healthChecks) checkPort(r *http.Request) (string, error) {
	for _, l := range c.api.Local.Listeners() {
		if _, port := splitAddr(l.Addr); strconv.Itoa(port) == part(r, "port") {
			return c.checkReady(r)
		}
	}
	return noListener, nil
}

// protocolNames has the other names by which RabbitMQ knows each protocol.
var protocolNames = map[string]*regexp.Regexp{
	"amqp":     regexp.MustCompile(`^amqp(0[-._]?9[-._]?1|1[-._]?0)$`),
	"amqp/ssl": regexp.MustCompile(`^amqps$`),
	"http":     regexp.MustCompile(`^(http1(\.1)?|http_api|management(_ui)?|ui)$`),
}

// checkProtocols takes a list with commas, and needs a listener for each.
func (c healthChecks) checkProtocols(r *http.Request) (string, error) {
	for name := range strings.SplitSeq(strings.ToLower(part(r, "protocols")), ",") {
		serves := func(l Listener) bool {
			return l.Protocol == name || protocolNames[l.Protocol] != nil && protocolNames[l.Protocol].MatchString(name)
		}
		if !slices.ContainsFunc(c.api.Local.Listeners(), serves) {
			return noListener, nil
		}
	}
	return c.checkReady(r)
}

func (c healthChecks) checkCertificate(r *http.Request) (string, error) {
	days := map[string]int{"days": 1, "weeks": 7, "months": 30, "years": 365}[part(r, "unit")]
	count, err := strconv.ParseUint(part(r, "count"), 10, 16)
	if days == 0 || err != nil {
		return "", badRequest("give a whole number, and days, weeks, months or years")
	}
	for _, l := range c.api.Local.Listeners() {
		if !l.Expires.IsZero() && l.Expires.Before(time.Now().AddDate(0, 0, days*int(count))) {
			return fmt.Sprintf("the certificate expires at %s", l.Expires.UTC().Format(time.RFC3339)), nil
		}
	}
	return "", nil
}

// alivenessQueue is the name that RabbitMQ uses, and so the one that monitors have permissions for.
const alivenessQueue = "aliveness-test"

func (c healthChecks) mayTestAliveness(r *http.Request, vhost string) bool {
	granted, _ := c.api.Metadata.Cluster().Permission(by(r), vhost)
	p, _ := auth.Compile(granted.Configure, granted.Write, granted.Read) // Nil allows nothing.
	if token := web.User(r).Token; token != nil {
		p = token.Permission(vhost)
	}
	return isAdministrator(r) || p.Allows(auth.Configure, alivenessQueue) && p.Allows(auth.Write, "amq.default") && p.Allows(auth.Read, alivenessQueue)
}

// checkAliveness sends a message through a queue of this node's own, which is left for
// the next check and goes when checks stop.
func (c healthChecks) checkAliveness(r *http.Request) (string, error) {
	vhost, err := c.api.vhost(r)
	if err != nil {
		return "", err
	}
	if !c.mayTestAliveness(r, vhost) {
		return "", notAuthorised("the test needs permission to configure and read the queue '" + alivenessQueue + "', and to write to 'amq.default'")
	}
	if err := c.api.Local.Ready(); err != nil {
		return err.Error(), nil
	}
	q := broker.QueueDeclare{Name: alivenessQueue + "-" + c.api.Node, Args: amqp.Table{"x-expires": 300_000, "x-max-length": 1000}, IgnoresCounts: true}
	err = c.api.onChannelAs(r, web.Caller{}, func(ch *ask.Channel) error {
		if _, err := declareQueue(ch, q); err != nil {
			return err
		}
		if _, err := ch.Probe(amqp.NewMessage("", q.Name, nil, []byte("test_message"))); err != nil {
			return err
		}
		d, err := ch.Get(q.Name)
		if err == nil && d == nil {
			return fmt.Errorf("the test message did not come back from queue '%s'", q.Name)
		}
		if err != nil {
			return err
		}
		return ch.SettleAll(q.Name, broker.Ack)
	})
	if err != nil {
		return err.Error(), nil
	}
	return "", nil
}
