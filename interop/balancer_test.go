//go:build interop

package interop

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

const (
	// balancerIP is where HAProxy's connections to the nodes come from, and clientIP where its clients' do.
	balancerIP, clientIP = "127.0.0.77", "127.0.0.78"
	backWithin           = time.Second
)

// TestAStalePasswordBehindABalancerThroughADrain has thirty replicas of a service retry its old
// password. Fifteen sound clients, some of that same user, share their address. A drain moves
// them to nodes that have never seen their passwords.
func TestAStalePasswordBehindABalancerThroughADrain(t *testing.T) {
	for name, option := range map[string]string{"no header": "", "version 1": "send-proxy", "version 2": "send-proxy-v2"} {
		t.Run(name, func(t *testing.T) {
			var env []string
			seenAs := balancerIP
			if option != "" {
				env, seenAs = []string{"DROVER_AMQP_PROXIES=" + balancerIP, "DROVER_HTTP_PROXIES=" + balancerIP}, clientIP
			}
			h := startCluster(t, 4, env...)
			admin, users := apiOf(h.node(1)), []string{"shop", "billing", "search"}
			for _, user := range users {
				admin.do(t, "PUT /api/users/"+user, `{"password": "right", "tags": ""}`, nil)
				admin.do(t, "PUT /api/permissions/%2F/"+user, `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
			}
			address := startHAProxy(t, h, option)
			connect := func(user, password string) (*amqp.Connection, error) {
				dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientIP)}}
				return amqp.DialConfig(as("amqp://"+address, user, password, "/"), amqp.Config{Dial: dialer.Dial})
			}
			eventually(t, "the balancer leads to a node", func() bool {
				conn, err := connect("search", "right")
				return err == nil && conn.Close() == nil
			})
			var sound []*amqp.Connection
			for i := range 15 {
				conn, err := connect(users[i%len(users)], "right")
				must(t, err)
				sound = append(sound, conn)
			}

			ctx, stop := context.WithCancel(t.Context())
			var stale, moving sync.WaitGroup
			defer stale.Wait()
			defer stop()
			for range 30 {
				stale.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
						if _, err := connect("shop", "stale"); err == nil {
							t.Error("a stale password got in")
						}
					}
				})
			}
			for i, conn := range sound {
				closed := conn.NotifyClose(make(chan *amqp.Error, 1))
				moving.Go(func() {
					<-closed
					comeBack(t, func() (*amqp.Connection, error) { return connect(users[i%len(users)], "right") })
				})
			}
			eventually(t, "the failures are audited under "+seenAs, func() bool { return strings.Contains(h.command(t, "audit"), seenAs) })
			drained := h.node(0)
			h.drain(t, drained)
			moving.Wait()

			type connection struct {
				Node string
				Host string `json:"peer_host"`
			}
			var listed []connection
			// A client can be back before the drained node has seen the end of its old connection.
			eventually(t, "the drained node has no clients", func() bool {
				admin.do(t, "GET /api/connections", "", &listed)
				return !slices.ContainsFunc(listed, func(c connection) bool { return c.Node == drained.Name })
			})
			wantEqual(t, "connections", len(listed), len(sound))
			for _, c := range listed {
				wantEqual(t, "a client's address", c.Host, seenAs)
			}
		})
	}
}

// comeBack connects again, as an application does. That gives up if its password is refused.
func comeBack(t *testing.T, connect func() (*amqp.Connection, error)) {
	for began := time.Now(); time.Since(began) < patience; time.Sleep(50 * time.Millisecond) {
		conn, err := connect()
		if errors.Is(err, amqp.ErrCredentials) {
			t.Error("a right password was refused")
			return
		} else if err != nil {
			continue
		}
		t.Cleanup(func() { conn.Close() })
		took := time.Since(began)
		if t.Logf("back in %v", took.Round(time.Millisecond)); took > backWithin {
			t.Errorf("a sound client was away for %v", took)
		}
		return
	}
	t.Error("a sound client never came back")
}

// startHAProxy has the settings of docs/operations.md, but sends everybody to the first node while that is ready.
func startHAProxy(t *testing.T, h *herd, option string) (address string) {
	host, _, _ := net.SplitHostPort(h.node(0).AMQPAddress())
	address = host + ":25670"
	config := "defaults\n mode tcp\n timeout connect 2s\n timeout client 3m\n timeout server 3m\n" +
		"listen amqp\n bind " + address + "\n source " + balancerIP + "\n option allbackups\n option httpchk GET /readyz\n"
	if option != "" {
		option += " check-send-proxy"
	}
	for i, n := range h.Nodes() {
		_, port, _ := net.SplitHostPort(n.HTTPAddress())
		config += fmt.Sprintf(" server %s %s check port %s inter 250ms fall 1 %s", n.Name, n.AMQPAddress(), port, option)
		if i > 0 {
			config += " backup"
		}
		config += "\n"
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	must(t, os.WriteFile(path, []byte("global\n nbthread 2\n maxconn 1000\n"+config), 0o600))
	cmd := exec.CommandContext(t.Context(), "../out/interop/haproxy", "-db", "-f", path)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // It is killed when the test ends.
	return address
}
