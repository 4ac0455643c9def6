package interop

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
)

func TestLimits(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	admin := apiOf(h.node(0))
	admin.do(t, "PUT /api/vhosts/shop", "", nil)
	admin.do(t, "PUT /api/users/clerk", `{"password": "pw", "tags": []}`, nil)
	admin.do(t, "PUT /api/permissions/shop/clerk", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	// set returns when every node has the limit. Each node is sent the same change, and answers after it has it.
	set := func(path, value string) {
		for i := range 3 {
			apiOf(h.node(i)).do(t, "PUT /api/"+path, `{"value": `+value+`}`, nil)
		}
	}
	connect := func(t *testing.T, node int) (*amqp.Connection, error) {
		conn, err := amqp.Dial(as(h.node(node).AMQPURL(), "clerk", "pw", "/shop"))
		if err == nil {
			t.Cleanup(func() { conn.Close() })
		}
		return conn, err
	}

	for _, tenant := range []string{"vhost-limits/shop", "user-limits/clerk"} {
		t.Run(tenant+" counts connections on all nodes", func(t *testing.T) {
			set(tenant+"/max-connections", "2")
			defer set(tenant+"/max-connections", "-1")
			var first *amqp.Connection
			for node := range 2 {
				eventually(t, "there is a place", func() bool {
					conn, err := connect(t, node)
					first = conn
					return err == nil
				})
			}
			wantRefusal(t, errorOf(connect(t, 2)), amqp.NotAllowed, "connection limit (2) is reached")
			must(t, first.Close())
			eventually(t, "the place is free", func() bool { return errorOf(connect(t, 2)) == nil })
		})
	}

	t.Run("channels", func(t *testing.T) {
		set("user-limits/clerk/max-channels", "1")
		a, _ := connect(t, 0)
		b, _ := connect(t, 1)
		must(t, errorOf(a.Channel()))
		wantRefusal(t, errorOf(b.Channel()), amqp.NotAllowed, "maximum allowed user limit of (1)")
		set("user-limits/clerk/max-channels", "-1")
	})

	t.Run("queues", func(t *testing.T) {
		h.command(t, "limit", "set", "max-queues", "1", "--vhost", "shop")
		c := dial(t, as(h.node(1).AMQPURL(), "clerk", "pw", "/shop"))
		c.queue("first", nil)
		c.queue("first", nil)
		wantRefusal(t, errorOf(c.another().QueueDeclare("second", true, false, false, false, nil)), amqp.PreconditionFailed, "queue limit in vhost 'shop' (1)")
		h.command(t, "limit", "clear", "max-queues", "--vhost", "shop")
		c.queue("second", nil)
	})

	t.Run("definitions carry them", func(t *testing.T) {
		h.command(t, "limit", "set", "max-stored-bytes", "1GiB", "--vhost", "shop")
		file, before := h.command(t, "definitions", "export"), h.command(t, "limit", "list")
		admin.do(t, "DELETE /api/vhosts/shop", "", nil)
		admin.do(t, "DELETE /api/users/clerk", "", nil)
		admin.do(t, "POST /api/definitions", file, nil)
		wantEqual(t, "the limits", h.command(t, "limit", "list"), before)
	})

	t.Run("the audit log", func(t *testing.T) {
		admin.do(t, "PUT /api/policies/shop/short", `{"pattern": "^x", "definition": {"max-length": 5}}`, nil)
		api(as(string(admin), "intruder", "guess", "")).try(t, "GET /api/overview", "", nil)
		for _, want := range []string{
			`add vhost "shop"`, `add user "clerk"`, `set the permissions of user "clerk"`, `set policy "short"`,
			`set limit max-queues of vhost "shop" to 1`, `delete user "clerk"`, `failed login as user "intruder"`,
		} {
			eventually(t, "the audit log has "+want, func() bool { return strings.Contains(h.command(t, "audit"), want) })
		}
	})
}

// TestSecretRotation follows docs/runbooks/rotate-the-secret.md, and sends a message after each node's step.
func TestSecretRotation(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	producer, consumer := dial(t, h.node(0).AMQPURL()), dial(t, h.node(1).AMQPURL())
	producer.queue("q", nil)
	path := filepath.Join(h.Dir, "secret")
	old, err := os.ReadFile(path)
	must(t, err)
	next := []byte("the cluster's next secret")
	write := func(path string, secret []byte) { must(t, os.WriteFile(path, secret, 0o600)) }

	for round, change := range []func(){
		func() { write(path+".other", next) },
		func() { write(path+".other", old); write(path, next) },
		func() { must(t, os.Remove(path+".other")) },
	} {
		change()
		for _, n := range h.Nodes() {
			n.Reload()
			eventually(t, n.Name+" has reloaded", func() bool {
				log, _ := os.ReadFile(n.LogPath())
				return strings.Count(string(log), "reloaded the certificate and the secret") == round+1
			})
			producer.send("", "q", n.Name)
			consumer.expect("q", n.Name)
		}
	}

	write(filepath.Join(h.Dir, "old"), old)
	init := h.Command(t.Context(), nil, "init", "--at", h.node(0).PeerAddress(), "--user", "u",
		"--secret-file", filepath.Join(h.Dir, "old"), "--password-file", filepath.Join(h.Dir, "password"))
	if out, _ := init.CombinedOutput(); !strings.Contains(string(out), "different cluster secret") {
		t.Errorf("the old secret got: %s", out)
	}
}
