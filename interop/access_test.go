package interop

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/server/node"
	"github.com/drover-mq/drover/internal/server/salvage"
	"github.com/drover-mq/drover/test/lab/cluster"
)

// awaitLogin waits for a new user to reach a node.
func awaitLogin(t *testing.T, url string) client {
	t.Helper()
	eventually(t, "the login works", func() bool {
		conn, err := amqp.Dial(url)
		return err == nil && conn.Close() == nil
	})
	return dial(t, url)
}

// TestAccess makes users on one node, and tries them on another.
func TestAccess(t *testing.T) {
	t.Parallel()
	const password = "correct-horse"
	h := startCluster(t, 3)
	admin, there := apiOf(h.node(0)), h.node(1)
	login := func(user, vhost string) string { return as(there.AMQPURL(), user, password, "/"+vhost) }
	web := func(user string) api { return api(as(string(apiOf(there)), user, password, "")) }
	admin.do(t, "PUT /api/vhosts/shop", "", nil)
	for _, u := range [][2]string{{"guest", "administrator"}, {"watcher", "monitoring"}, {"manager", "management,policymaker"}, {"clerk", ""}} {
		admin.do(t, "PUT /api/users/"+u[0], fmt.Sprintf(`{"password": %q, "tags": %q}`, password, u[1]), nil)
	}
	admin.do(t, "PUT /api/queues/shop/theirs", "{}", nil)
	admin.do(t, "PUT /api/permissions/shop/clerk", `{"configure": "^mine", "write": "^(mine|amq\\.default)", "read": "^mine"}`, nil)
	clerk := awaitLogin(t, login("clerk", "shop"))

	t.Run("logins", func(t *testing.T) {
		refuses := func(url string, code int, words string) { wantRefusal(t, errorOf(amqp.Dial(url)), code, words) }
		refuses(as(there.AMQPURL(), "clerk", "wrong-"+password, "/shop"), amqp.AccessRefused, "username or password not allowed")
		refuses(login("nobody", "shop"), amqp.AccessRefused, "username or password not allowed")
		refuses(login("watcher", "shop"), amqp.NotAllowed, "access to vhost 'shop' refused for user 'watcher'")
		refuses(login("clerk", ""), amqp.NotAllowed, "access to vhost '/' refused for user 'clerk'")
		refuses(login("clerk", "nowhere"), amqp.NotAllowed, "vhost nowhere not found")
		tooLong := fmt.Sprintf(`{"password": "%073d"}`, 0)
		wantEqual(t, "a password of 73 bytes", admin.try(t, "PUT /api/users/long", tooLong, nil), http.StatusBadRequest)
		conn, err := amqp.DialConfig(login("clerk", "shop"), amqp.Config{SASL: []amqp.Authentication{&amqp.AMQPlainAuth{Username: "clerk", Password: password}}})
		must(t, err)
		must(t, conn.Close())
	})
	t.Run("permissions", func(t *testing.T) {
		clerk := dial(t, login("clerk", "shop"))
		clerk.queue("mine", nil)
		clerk.send("", "mine", "m")
		wantEqual(t, "the answer in another vhost", codeOf(errorOf(dial(t, there.AMQPURL()).inspect("mine"))), amqp.NotFound)
		clerk.expect("mine", "m")
		for _, r := range []struct {
			words string
			err   error
		}{
			{"configure access to queue 'other'", declaring("other", true, nil)(clerk.another())},
			{"configure access to queue 'theirs'", errorOf(clerk.another().QueueDelete("theirs", false, false, false))},
			{"configure access to exchange 'other'", clerk.another().ExchangeDeclare("other", "direct", true, false, false, false, nil)},
			{"write access to exchange 'amq.direct'", publishing("amq.direct", text("m"))(clerk.another())},
			{"write access to exchange 'amq.topic'", declaring("mine too", true, table{"x-dead-letter-exchange": "amq.topic"})(clerk.another())},
			{"write access to queue 'theirs'", clerk.another().QueueBind("theirs", "", "mine", false, nil)},
			{"read access to exchange 'amq.topic'", clerk.another().QueueBind("mine", "#", "amq.topic", false, nil)},
			{"read access to queue 'theirs'", errorOf(clerk.another().Consume("theirs", "", true, false, false, false, nil))},
			{"read access to queue 'theirs'", errorOf(clerk.another().QueuePurge("theirs", false))},
		} {
			wantRefusal(t, r.err, amqp.AccessRefused, r.words+" in vhost 'shop' refused for user 'clerk'")
		}
	})
	t.Run("roles", func(t *testing.T) {
		for _, r := range []struct {
			user, request string
			want          int
		}{
			{"nobody", "GET /api/overview", 401}, {"clerk", "GET /api/overview", 403}, {"clerk", "GET /v1/status", 403},
			{"manager", "GET /api/queues", 200}, {"manager", "GET /v1/status", 403}, {"manager", "PUT /api/policies/shop/p", 401},
			{"manager", "GET /v1/queues", 200}, {"manager", "GET /v1/queues?vhost=shop", 404}, {"clerk", "GET /v1/queues", 403},
			{"watcher", "GET /api/queues", 200}, {"watcher", "GET /v1/status", 200},
			{"watcher", "GET /api/users", 403}, {"watcher", "GET /api/definitions", 403}, {"watcher", "GET /debug/pprof/", 403},
			{"watcher", "DELETE /api/queues/shop/theirs/contents", 403}, {"watcher", "DELETE /api/connections/any", 403},
			{"watcher", "PUT /api/users/watcher", 403}, {"guest", "GET /api/users", 200},
		} {
			wantEqual(t, r.user+": "+r.request, web(r.user).try(t, r.request, "", nil), r.want)
		}
		if _, err := cluster.Output(h.Command(t.Context(), nil, "drain", "n3", "--url", string(web("watcher")))); err == nil {
			t.Error("a watcher could drain a node")
		}
		r, err := http.NewRequest(http.MethodGet, string(web("guest"))+"/api/overview", nil)
		must(t, err)
		r.Host = "broker.example"
		answer, err := http.DefaultClient.Do(r)
		must(t, err)
		defer answer.Body.Close()
		wantEqual(t, "guest through a proxy", answer.StatusCode, http.StatusUnauthorized)
	})
	t.Run("deleted user", func(t *testing.T) {
		closes := clerk.conn.NotifyClose(make(chan *amqp.Error, 1))
		admin.do(t, "DELETE /api/users/clerk", "", nil)
		wantRefusal(t, receive(t, closes), amqp.ConnectionForced, "refused for user 'clerk'")
		wantRefusal(t, errorOf(amqp.Dial(login("clerk", "shop"))), amqp.AccessRefused, "username or password not allowed")
	})
	t.Run("no secret is kept in the clear", func(t *testing.T) {
		secret, err := os.ReadFile(filepath.Join(h.Dir, "secret"))
		must(t, err)
		for _, n := range h.Nodes() {
			log, err := os.ReadFile(n.LogPath())
			must(t, err)
			for _, text := range []string{password, string(secret)} {
				file, err := n.Search(text)
				if must(t, err); file != "" || bytes.Contains(log, []byte(text)) {
					t.Errorf("%s has %q in its log, or in the file %q", n.Name, text, file)
				}
			}
		}
	})
}

func TestTLS(t *testing.T) {
	t.Parallel()
	dir, ip := t.TempDir(), net.IPv4(127, 255, byte(mathrand.IntN(256)), byte(1+mathrand.IntN(254)))
	at := func(port int) string { return fmt.Sprint(ip, ":", port) }
	secret := []byte(rand.Text())
	config := node.Config{
		ReadSecrets: func() (node.Secrets, error) { return node.Secrets{Own: secret}, nil },
		Name:        "n1", Rack: "r1", DataDir: filepath.Join(dir, "data"), Join: []string{at(23672)},
		AMQPTLS: at(21671), HTTP: at(22671), Peer: at(23672), Log: slog.New(slog.DiscardHandler),
		TLSCert: filepath.Join(dir, "cert.pem"), TLSKey: filepath.Join(dir, "key.pem"),
		AMQPProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.77/32")},
	}
	trust := &tls.Config{RootCAs: selfSigned(t, ip, config.TLSCert, config.TLSKey)}
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- node.Serve(ctx, config) }()
	defer func() {
		stop()
		must(t, <-stopped)
	}()
	eventually(t, "the cluster is bootstrapped", func() bool { return errorOf(node.Init(ctx, config.Peer, secret, "u", "p")) == nil })

	https := http.Client{Transport: &http.Transport{TLSClientConfig: trust.Clone()}}
	status := func(url string) int {
		answer, err := https.Get(url)
		if err != nil {
			return 0
		}
		defer answer.Body.Close()
		return answer.StatusCode
	}
	eventually(t, "the node is ready", func() bool { return status("https://"+config.HTTP+"/readyz") == http.StatusOK })
	wantEqual(t, "HTTPS", status("https://u:p@"+config.HTTP+"/api/overview"), http.StatusOK)
	wantEqual(t, "plain HTTP", status("http://u:p@"+config.HTTP+"/api/overview"), http.StatusBadRequest)

	conn, err := amqp.DialTLS("amqps://u:p@"+config.AMQPTLS, trust.Clone())
	must(t, err)
	defer conn.Close()
	c := client{t: t, conn: conn}.another()
	must(t, c.Confirm(false))
	c.queue("q", nil)
	c.send("", "q", "m")
	c.expect("q", "m")

	salvaged := strings.NewReader(`{"vhost": "/", "queue": "q", "properties_base64": "AAA=", "body_base64": "bQ=="}`)
	must(t, errorOf(salvage.Republish(ctx, salvaged, 0, salvage.Destination{URL: "amqps://u:p@" + config.AMQPTLS + "?cacertfile=" + config.TLSCert})))
	c.expect("q", "m")

	proxied, err := amqp.DialConfig("amqps://u:p@"+config.AMQPTLS, amqp.Config{TLSClientConfig: trust.Clone(), Dial: func(network, addr string) (net.Conn, error) {
		c, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 77)}}).Dial(network, addr)
		if err == nil {
			_, err = fmt.Fprint(c, "PROXY TCP4 192.0.2.1 192.0.2.2 1000 5671\r\n")
		}
		return c, err
	}})
	must(t, err)
	defer proxied.Close()
	wantEqual(t, "a client behind a proxy", status("https://u:p@"+config.HTTP+"/api/connections/"+url.PathEscape("192.0.2.1:1000 -> 192.0.2.2:5671")), http.StatusOK)

	renewed := &tls.Config{RootCAs: selfSigned(t, ip, config.TLSCert, config.TLSKey)}
	must(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	eventually(t, "the new certificate is served", func() bool {
		conn, err := amqp.DialTLS("amqps://u:p@"+config.AMQPTLS, renewed.Clone())
		return err == nil && conn.Close() == nil
	})
	c.send("", "q", strings.Repeat("longer than a stranger may send ", 10_000))

	trust = renewed
	trust.MinVersion, trust.MaxVersion = tls.VersionTLS10, tls.VersionTLS11
	if errorOf(amqp.Dial("amqp://u:p@"+config.AMQPTLS)) == nil || errorOf(amqp.DialTLS("amqps://u:p@"+config.AMQPTLS, trust)) == nil {
		t.Error("a client got in without TLS 1.2")
	}
}

func selfSigned(t *testing.T, ip net.IP, certPath, keyPath string) *x509.CertPool {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{ip}, NotAfter: time.Now().Add(time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	certText, pool := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), x509.NewCertPool()
	must(t, os.WriteFile(certPath, certText, 0o600))
	must(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	pool.AppendCertsFromPEM(certText)
	return pool
}
