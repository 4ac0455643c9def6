//go:build interop

package interop

import (
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	rabbithole "github.com/michaelklishin/rabbit-hole/v3"
)

// TestRabbitMQAdmin runs the script that comes with Debian's RabbitMQ, each time against another node.
func TestRabbitMQAdmin(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	apiOf(h.node(0)).do(t, "PUT /api/users/ops", `{"password": "secret", "tags": "administrator"}`, nil)
	file := filepath.Join(t.TempDir(), "definitions.json")
	for i, step := range [][2]string{
		{"declare vhost name=shop", "declared"},
		{"declare user name=ann password=p tags=management", "declared"},
		{"declare permission vhost=shop user=ann configure=.* write=.* read=.*", "declared"},
		{"declare vhost_limit vhost=shop name=max-queues value=100", "declared"},
		{"-V shop declare exchange name=events type=topic", "declared"},
		{"-V shop declare queue name=orders queue_type=quorum durable=true", "declared"},
		{"-V shop declare binding source=events destination=orders routing_key=order.#", "declared"},
		{`-V shop declare policy name=short pattern=orders definition={"max-length":10} priority=1 apply-to=queues`, "declared"},
		{`-V shop declare operator_policy name=cap pattern=orders definition={"max-length":5}`, "declared"},
		{"-V shop publish exchange=events routing_key=order.new payload=hello", "published"},
		{"-V shop get queue=orders", "hello"},
		{"list queues name policy messages", "short"},
		{"list bindings", "order.#"},
		{"list nodes", "n3"},
		{"list connections", "No items"},
		{"show overview", "4.3.0"},
		{"export " + file, "Exported"},
		{"-V shop purge queue name=orders", "purged"},
		{"-V shop delete binding source=events destination_type=queue destination=orders properties_key=order.%23", "deleted"},
		{"-V shop delete queue name=orders", "deleted"},
		{"delete vhost name=shop", "deleted"},
		{"import " + file, "Uploaded"},
		{"list bindings", "order.#"},
		{"-V shop declare parameter component=shovel name=s value={}", "Drover has no shovels"},
		{"-V shop declare parameter component=federation-upstream name=f value={}", "Drover has no federation"},
		{"-V shop declare queue name=log queue_type=stream", "must be one of quorum, classic"},
	} {
		n := h.node(i)
		eventually(t, "the node knows the user", func() bool {
			return api(as(n.API().URL, "ops", "secret", "")).try(t, "GET /api/whoami", "", nil) == http.StatusOK
		})
		host, port, _ := net.SplitHostPort(n.HTTPAddress())
		args := append([]string{"-H", host, "-P", port, "-u", "ops", "-p", "secret"}, strings.Fields(step[0])...)
		if out, err := exec.CommandContext(t.Context(), "rabbitmqadmin", args...).CombinedOutput(); !strings.Contains(string(out), step[1]) {
			t.Fatalf("%s: %v\n%s", step[0], err, out)
		}
	}
}

// TestProvisioningWithRabbitMQsGoClient uses the library of Terraform's provider as a provider does:
// it creates each resource, reads it back, and deletes it. Every request goes to another node, as
// behind a balancer. A read that differs from what was written would show as drift in a plan.
func TestProvisioningWithRabbitMQsGoClient(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 5)
	requests := 0
	next := func() *rabbithole.Client {
		requests++
		r, err := http.NewRequest(http.MethodGet, h.node(requests).API().URL, nil)
		must(t, err)
		password, _ := r.URL.User.Password()
		c, err := rabbithole.NewClient("http://"+r.Host, r.URL.User.Username(), password)
		must(t, err)
		return c
	}
	type values = []any
	type object = map[string]any
	var binding rabbithole.BindingInfo
	resources := []struct {
		name           string
		create, delete func(*rabbithole.Client) (*http.Response, error)
		read           func(*rabbithole.Client) (values, error)
		want           values
	}{{
		"vhost",
		func(c *rabbithole.Client) (*http.Response, error) {
			return c.PutVhost("shop", rabbithole.VhostSettings{Description: "The shop", DefaultQueueType: "quorum"})
		},
		func(c *rabbithole.Client) (*http.Response, error) { return c.DeleteVhost("shop") },
		func(c *rabbithole.Client) (values, error) {
			v, err := orZero(c.GetVhost("shop"))
			return values{v.Description, v.DefaultQueueType}, err
		},
		values{"The shop", "quorum"},
	}, {
		"user",
		func(c *rabbithole.Client) (*http.Response, error) {
			return c.PutUser("ann", rabbithole.UserSettings{Password: "secret", Tags: rabbithole.UserTags{"management"}})
		},
		func(c *rabbithole.Client) (*http.Response, error) { return c.DeleteUser("ann") },
		func(c *rabbithole.Client) (values, error) {
			u, err := orZero(c.GetUser("ann"))
			return values{u.Name, strings.Join(u.Tags, ",")}, err
		},
		values{"ann", "management"},
	}, {
		"permissions",
		func(c *rabbithole.Client) (*http.Response, error) {
			return c.UpdatePermissionsIn("shop", "ann", rabbithole.Permissions{Configure: "^a", Read: ".*"})
		},
		func(c *rabbithole.Client) (*http.Response, error) { return c.ClearPermissionsIn("shop", "ann") },
		func(c *rabbithole.Client) (values, error) {
			p, err := c.GetPermissionsIn("shop", "ann")
			return values{p.Configure, p.Write, p.Read}, err
		},
		values{"^a", "", ".*"},
	}, {
		"exchange",
		func(c *rabbithole.Client) (*http.Response, error) {
			return c.DeclareExchange("shop", "events", rabbithole.ExchangeSettings{Type: "topic", Arguments: object{"alternate-exchange": "rest"}})
		},
		func(c *rabbithole.Client) (*http.Response, error) { return c.DeleteExchange("shop", "events") },
		func(c *rabbithole.Client) (values, error) {
			x, err := orZero(c.GetExchange("shop", "events"))
			return values{x.Type, x.Durable, bool(x.AutoDelete), x.Arguments}, err
		},
		values{"topic", false, false, object{"alternate-exchange": "rest"}},
	}, {
		"topic permissions",
		func(c *rabbithole.Client) (*http.Response, error) {
			return c.UpdateTopicPermissionsIn("shop", "ann", rabbithole.TopicPermissions{Exchange: "events", Write: "^order", Read: ".*"})
		},
		func(c *rabbithole.Client) (*http.Response, error) { return c.ClearTopicPermissionsIn("shop", "ann") },
		func(c *rabbithole.Client) (found values, _ error) {
			all, err := c.GetTopicPermissionsIn("shop", "ann")
			for _, p := range all {
				found = append(found, p.Exchange, p.Write, p.Read)
			}
			return found, err
		},
		values{"events", "^order", ".*"},
	}, {
		"queue",
		func(c *rabbithole.Client) (*http.Response, error) {
			return c.DeclareQueue("shop", "orders", rabbithole.QueueSettings{Durable: true, Arguments: object{"x-queue-type": "quorum", "x-message-ttl": 5000}})
		},
		func(c *rabbithole.Client) (*http.Response, error) { return c.DeleteQueue("shop", "orders") },
		func(c *rabbithole.Client) (values, error) {
			q, err := orZero(c.GetQueue("shop", "orders"))
			return values{q.Durable, bool(q.AutoDelete), q.Arguments}, err
		},
		values{true, false, object{"x-queue-type": "quorum", "x-message-ttl": 5000.0}},
	}, {
		"binding",
		func(c *rabbithole.Client) (*http.Response, error) {
			return c.DeclareBinding("shop", rabbithole.BindingInfo{
				Source: "events", Destination: "orders", DestinationType: "queue", RoutingKey: "order.#", Arguments: object{"a": "b"},
			})
		},
		func(c *rabbithole.Client) (*http.Response, error) { return c.DeleteBinding("shop", binding) },
		func(c *rabbithole.Client) (found values, _ error) {
			all, err := c.ListQueueBindingsBetween("shop", "events", "orders")
			for _, binding = range all {
				found = append(found, binding.RoutingKey, binding.Arguments)
			}
			return found, err
		},
		values{"order.#", object{"a": "b"}},
	}, {
		"policy",
		func(c *rabbithole.Client) (*http.Response, error) {
			return c.PutPolicy("shop", "short", rabbithole.Policy{Pattern: "^orders$", Priority: 3, ApplyTo: "queues", Definition: object{"max-length": 10}})
		},
		func(c *rabbithole.Client) (*http.Response, error) { return c.DeletePolicy("shop", "short") },
		func(c *rabbithole.Client) (values, error) {
			p, err := orZero(c.GetPolicy("shop", "short"))
			return values{p.Pattern, p.Priority, p.ApplyTo, object(p.Definition)}, err
		},
		values{"^orders$", 3, "queues", object{"max-length": 10.0}},
	}, {
		"operator policy",
		func(c *rabbithole.Client) (*http.Response, error) {
			return c.PutOperatorPolicy("shop", "cap", rabbithole.OperatorPolicy{Pattern: ".*", ApplyTo: "queues", Definition: object{"expires": 3600000}})
		},
		func(c *rabbithole.Client) (*http.Response, error) { return c.DeleteOperatorPolicy("shop", "cap") },
		func(c *rabbithole.Client) (values, error) {
			p, err := orZero(c.GetOperatorPolicy("shop", "cap"))
			return values{p.Pattern, p.ApplyTo, object(p.Definition)}, err
		},
		values{".*", "queues", object{"expires": 3600000.0}},
	}}

	expect := func(read func(*rabbithole.Client) (values, error), name string, want values) {
		got, err := read(next())
		if diff := cmp.Diff(want, got); err != nil || diff != "" {
			t.Errorf("%s: %v\n%s", name, err, diff)
		}
	}
	for _, r := range resources {
		must(t, errorOf(r.create(next())))
		expect(r.read, r.name, r.want)
	}
	h.drain(t, h.node(0))
	h.kill(h.node(0))
	for _, r := range resources {
		expect(r.read, r.name, r.want)
	}
	for i := range resources {
		r := resources[len(resources)-1-i]
		must(t, errorOf(r.delete(next())))
		got, err := r.read(next())
		if refusal, _ := err.(rabbithole.ErrorResponse); refusal.StatusCode != http.StatusNotFound && (err != nil || got != nil) {
			t.Errorf("the deleted %s reads as %v, %v", r.name, got, err)
		}
	}
}

func orZero[T any](p *T, err error) (value T, _ error) {
	if p != nil {
		value = *p
	}
	return value, err
}
