package interop

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// An authority signs clients' certificates.
type authority struct {
	cert *x509.Certificate
	key  ed25519.PrivateKey
}

func newAuthority(t *testing.T) authority {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	// All have one name, so that a client shows its certificate to a node that trusts another.
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "ca"}, IsCA: true, BasicConstraintsValid: true, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	cert, err := x509.ParseCertificate(der)
	must(t, err)
	return authority{cert, private}
}

func (a authority) save(t *testing.T, path string) {
	must(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.cert.Raw}), 0o600))
}

func (a authority) sign(t *testing.T, name string, lasts time.Duration) []tls.Certificate {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name, Organization: []string{"Shop, Inc."}}, NotAfter: time.Now().Add(lasts),
		URIs: []*url.URL{{Scheme: "spiffe", Host: "shop", Path: "/" + name}},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, public, a.key)
	must(t, err)
	return []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}
}

// A tlsNode is a node that takes clients' certificates.
type tlsNode struct {
	*cluster.Node
	addr  string
	trust *x509.CertPool
}

// addTLSNode adds a node that the test does not ask over HTTP, since that port then speaks only TLS.
func addTLSNode(t *testing.T, h *herd, name string, flags map[string]string) tlsNode {
	n, err := h.Prepare(name, name)
	must(t, err)
	host, _, _ := net.SplitHostPort(n.AMQPAddress())
	addr, certPath, keyPath := net.JoinHostPort(host, "21671"), n.DataDir()+".cert", n.DataDir()+".key"
	flags["--amqp-tls"], flags["--tls-cert"], flags["--tls-key"] = addr, certPath, keyPath
	trust := selfSigned(t, net.ParseIP(host), certPath, keyPath)
	n.Flags = flags
	must(t, n.Start())
	return tlsNode{n, addr, trust}
}

func (n tlsNode) dial(how amqp.Authentication, certificates []tls.Certificate) (*amqp.Connection, error) {
	return amqp.DialConfig("amqps://"+n.addr, amqp.Config{
		SASL: []amqp.Authentication{how}, TLSClientConfig: &tls.Config{RootCAs: n.trust, Certificates: certificates},
	})
}

// await waits for the node, and for the user to reach it.
func (n tlsNode) await(t *testing.T, how amqp.Authentication, certificates []tls.Certificate) client {
	t.Helper()
	var conn *amqp.Connection
	eventually(t, "the login works on "+n.Name, func() bool {
		var err error
		conn, err = n.dial(how, certificates)
		return err == nil
	})
	t.Cleanup(func() { conn.Close() })
	c := client{t: t, conn: conn}.another()
	must(t, c.Confirm(false))
	return c
}

type anonymousAuth struct{}

func (anonymousAuth) Mechanism() string { return "ANONYMOUS" }
func (anonymousAuth) Response() string  { return "lab" } // It must not become that administrator.

func TestLoginsWithoutAPassword(t *testing.T) {
	t.Parallel()
	const byDN, byCN, byURI = `CN=ann,O=Shop\, Inc.`, "ann", "spiffe://shop/ann"
	h, ca, external := startCluster(t, 3), newAuthority(t), &amqp.ExternalAuth{}
	admin, caPath, ann := apiOf(h.node(0)), filepath.Join(h.Dir, "ca.pem"), ca.sign(t, "ann", time.Hour)
	ca.save(t, caPath)
	for _, user := range []string{byDN, byCN, byURI, "visitor"} {
		h.command(t, "user", "add", user, "--no-password")
		admin.do(t, "PUT /api/permissions/%2F/"+url.PathEscape(user), `{"configure": "^orders$", "write": ".*", "read": ".*"}`, nil)
	}
	add := func(name, field, flag, value string) tlsNode {
		return addTLSNode(t, h, name, map[string]string{"--tls-client-ca": caPath, "--cert-login": field, flag: value})
	}
	drained, killed := add("t1", "dn", "--anonymous-user", "visitor"), add("t2", "cn", "--anonymous-user", "visitor")
	strict := add("t3", "san-uri", "--tls-require-client-cert", "true")
	// The broker refuses a user-id that is not the connection's own.
	sendAs := func(c client, user string) {
		c.sendMessage("", "orders", amqp.Publishing{UserId: user, Body: []byte(user)})
	}

	first := drained.await(t, external, ann)
	first.queue("orders", table{"x-queue-leader-locator": "client-local"})
	sendAs(first, byDN)
	sendAs(drained.await(t, anonymousAuth{}, nil), "visitor")
	wantRefusal(t, declaring("other", true, nil)(first.another()), amqp.AccessRefused, "refused for user 'CN=ann,")
	var connections []struct {
		User      string
		Mechanism string `json:"auth_mechanism"`
	}
	admin.do(t, "GET /api/connections?sort=user", "", &connections)
	wantEqual(t, "the connections", fmt.Sprint(connections), "[{"+byDN+" EXTERNAL} {visitor ANONYMOUS}]")

	strict.await(t, external, ann)
	lab, _ := amqp.ParseURI(h.node(0).AMQPURL())
	killed.await(t, lab.PlainAuth(), nil)
	for what, attempt := range map[string]struct {
		err   error
		words string
	}{
		"an unknown user":             {errorOf(killed.dial(external, ca.sign(t, "bob", time.Hour))), "(403)"},
		"no certificate":              {errorOf(killed.dial(external, nil)), "(403)"},
		"no name":                     {errorOf(killed.dial(external, ca.sign(t, "", time.Hour))), "(403)"},
		"an empty password":           {errorOf(killed.dial(&amqp.PlainAuth{Username: "ann"}, ann)), "(403)"},
		"another authority":           {errorOf(killed.dial(external, newAuthority(t).sign(t, "ann", time.Hour))), "tls: "},
		"an expired certificate":      {errorOf(killed.dial(external, ca.sign(t, "ann", -time.Hour))), "tls: "},
		"a certificate is required":   {errorOf(strict.dial(lab.PlainAuth(), nil)), "tls: "},
		"ANONYMOUS is off by default": {errorOf(strict.dial(anonymousAuth{}, ann)), "SASL"},
		"EXTERNAL needs TLS":          {errorOf(amqp.DialConfig(killed.AMQPURL(), amqp.Config{SASL: []amqp.Authentication{external}})), "SASL"},
	} {
		// A refusal by TLS can also show as a reset of the connection.
		if attempt.err == nil || attempt.words != "tls: " && !strings.Contains(attempt.err.Error(), attempt.words) {
			t.Errorf("%s: got %v, want %q", what, attempt.err, attempt.words)
		}
	}
	eventually(t, "the audit names the unknown user", func() bool { return strings.Contains(h.command(t, "audit"), "bob") })

	closes := first.conn.NotifyClose(make(chan *amqp.Error, 1))
	h.drain(t, drained.Node)
	wantEqual(t, "the drain's code", receive(t, closes).Code, amqp.ConnectionForced)
	sendAs(killed.await(t, external, ann), byCN)
	sendAs(killed.await(t, anonymousAuth{}, nil), "visitor")
	h.kill(killed.Node)
	last := strict.await(t, external, ann)
	sendAs(last, byURI)
	last.expect("orders", byDN, "visitor", byCN, "visitor", byURI)

	next := newAuthority(t)
	next.save(t, caPath)
	strict.Reload()
	strict.await(t, external, next.sign(t, "ann", time.Hour))
	if errorOf(strict.dial(external, ann)) == nil {
		t.Error("an authority that was withdrawn still lets clients in")
	}
	closes = last.conn.NotifyClose(make(chan *amqp.Error, 1))
	admin.do(t, "DELETE /api/users/"+url.PathEscape(byURI), "", nil)
	wantRefusal(t, receive(t, closes), amqp.ConnectionForced, "refused for user")
}
