package runbooks

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// queueTypes has the arguments for each way to declare a durable queue's type.
var queueTypes = map[string]amqp.Table{"untyped": {}, "classic": {"x-queue-type": "classic"}, "quorum": {"x-queue-type": "quorum"}}

// tenant is the definitions of a vhost and its user, which have the same name. Its policies dead-letter to the queue "dead".
const tenant = `{
	"vhosts": [{"name": "NAME"}],
	"users": [{"name": "NAME", "password": "NAME", "tags": ["management"]}],
	"permissions": [{"user": "NAME", "vhost": "NAME", "configure": ".*", "write": ".*", "read": ".*"}],
	"exchanges": [{"vhost": "NAME", "name": "morgue", "type": "fanout", "durable": true}],
	"queues": [
		{"vhost": "NAME", "name": "dead", "durable": true},
		{"vhost": "NAME", "name": "untyped", "durable": true}
	],
	"bindings": [{"vhost": "NAME", "source": "morgue", "destination": "dead", "destination_type": "queue", "routing_key": ""}],
	"policies": [
		{"vhost": "NAME", "name": "letters", "pattern": "^(untyped|classic|quorum)$", "apply-to": "queues",
			"definition": {"dead-letter-exchange": "morgue", "max-length": 4, "delivery-limit": 50}}
	]
}`

// limitsOfTheLoad has policies that tell the load's queues apart by type. Their limits are never reached.
const limitsOfTheLoad = `{"policies": [
	{"name": "classic", "pattern": "^lab-", "apply-to": "classic_queues", "definition": {"max-length": 1%03[1]d000, "overflow": "reject-publish"}},
	{"name": "quorum", "pattern": "^lab-", "apply-to": "quorum_queues", "definition": {"max-length": 2%03[1]d000, "delivery-limit": 1%03[1]d}}
]}`

// onboard changes the catalog through a node, whichever release that runs. It imports a new tenant and new policies
// for the load. Then it leaves messages in each type of queue, which checkTenants looks for after the upgrade.
func (u *upgrading) onboard(via string) {
	t, name := u.t, fmt.Sprint("tenant", len(u.tenants))
	u.post(via, "/api/definitions", strings.ReplaceAll(tenant, "NAME", name))
	u.post(via, "/api/definitions/%2F", fmt.Sprintf(limitsOfTheLoad, len(u.tenants)))
	u.tenants = append(u.tenants, name)

	conn, ch := u.logIn(via, name)
	for queue, args := range queueTypes {
		_, err := ch.QueueDeclare(queue, true, false, false, false, args)
		must(t, err)
		// The length limit takes message 0, message 1 is rejected, 2 is acknowledged, 3 is given back, and 4 is not touched.
		for i := range 5 {
			confirm, err := ch.PublishWithDeferredConfirm("", queue, true, false, amqp.Publishing{Body: fmt.Append(nil, queue, i)})
			if must(t, err); !confirm.Wait() {
				t.Fatalf("message %d for %s was nacked", i, queue)
			}
		}
		must(t, u.expectNext(ch, queue, 1, false).Reject(false))
		must(t, u.expectNext(ch, queue, 2, false).Ack(false))
		must(t, u.expectNext(ch, queue, 3, false).Reject(true))
	}
	must(t, conn.Close())
}

// checkTenants logs in as each tenant, and takes all that onboard has left.
func (u *upgrading) checkTenants() {
	t := u.t
	for _, name := range u.tenants {
		conn, ch := u.logIn("n1", name)
		deaths := map[string][]string{}
		for range 2 * len(queueTypes) {
			d, _, err := ch.Get("dead", true)
			must(t, err)
			queue := fmt.Sprint(d.Headers["x-first-death-queue"])
			deaths[queue] = append(deaths[queue], fmt.Sprint(string(d.Body), " ", d.Headers["x-first-death-reason"]))
		}
		for queue, args := range queueTypes {
			if got, want := strings.Join(deaths[queue], ", "), queue+"0 maxlen, "+queue+"1 rejected"; got != want {
				t.Errorf("the dead letters of %s in %s are %q, want %q", queue, name, got, want)
			}
			state, err := ch.QueueDeclare(queue, true, false, false, false, args)
			if must(t, err); state.Messages != 2 {
				t.Errorf("%s in %s has %d messages, want 2", queue, name, state.Messages)
			}
			must(t, u.expectNext(ch, queue, 3, true).Ack(false))
			must(t, u.expectNext(ch, queue, 4, false).Ack(false))
		}
		if d, found, err := ch.Get("dead", true); found || err != nil {
			t.Errorf("%s has one more dead letter, %q: %v", name, d.Body, err)
		}
		must(t, conn.Close())
	}
}

func (u *upgrading) expectNext(ch *amqp.Channel, queue string, number int, redelivered bool) amqp.Delivery {
	u.t.Helper()
	d, _, err := ch.Get(queue, false)
	if must(u.t, err); string(d.Body) != fmt.Sprint(queue, number) || d.Redelivered != redelivered {
		u.t.Fatalf("in place of message %d of %s came %q, redelivered: %v", number, queue, d.Body, d.Redelivered)
	}
	return d
}

func (u *upgrading) logIn(via, tenant string) (*amqp.Connection, *amqp.Channel) {
	u.t.Helper()
	conn, err := amqp.Dial(fmt.Sprintf("amqp://%[1]s:%[1]s@%[2]s/%[1]s", tenant, u.node(via).AMQPAddress()))
	must(u.t, err)
	ch, err := conn.Channel()
	must(u.t, err)
	must(u.t, ch.Confirm(false))
	return conn, ch
}

// post imports definitions, of which nothing may be left out.
func (u *upgrading) post(via, path, definitions string) {
	u.t.Helper()
	if status, answer := u.request(via, http.MethodPost, path, definitions); status >= 300 || !strings.Contains(answer, `"skipped":[]`) {
		u.t.Fatalf("%s answers an import with %d: %s", via, status, answer)
	}
}

func (u *upgrading) request(via, method, path, body string) (status int, answer string) {
	u.t.Helper()
	request, err := http.NewRequest(method, u.node(via).API().URL+path, strings.NewReader(body))
	must(u.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Client{Timeout: 2 * time.Minute}).Do(request)
	must(u.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(u.t, err)
	return response.StatusCode, string(text)
}
