package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"testing"
	"time"

	amqp10 "github.com/Azure/go-amqp"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// awaitingAnswer makes the client read the answer to its close. By itself it hangs up at once, and may then see the server do so too.
type awaitingAnswer struct{ net.Conn }

func (c awaitingAnswer) Close() error { return c.SetReadDeadline(time.Now().Add(patience)) }

func TestAMQP10LogsInByCertificateAndByToken(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "ann"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	der, pool := must(x509.CreateCertificate(rand.Reader, template, template, public, private)), x509.NewCertPool()
	pool.AddCert(must(x509.ParseCertificate(der)))
	both := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.VerifyClientCertIfGiven,
	}
	verifier := auth.NewVerifier()
	verifier.Tokens = silentProvider{}
	r := newRig(t, Options{Node: "n1", Verifier: verifier, CertificateName: func(c *x509.Certificate) string { return c.Subject.CommonName }})
	secure := r.listen(func(l net.Listener) net.Listener { return tls.NewListener(l, both) })

	for user, login := range map[string]amqp10.SASLType{"ann": amqp10.SASLTypeExternal(""), auth.TokenUserPrefix + "ann": amqp10.SASLTypePlain("", largestToken)} {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		sock, err := (&tls.Dialer{Config: both}).DialContext(ctx, "tcp", secure)
		check(t, err)
		defer sock.Close()
		c, err := amqp10.NewConn(ctx, awaitingAnswer{sock}, &amqp10.ConnOptions{SASLType: login})
		check(t, err)
		eventually(t, "the connection of "+user, func() (isListed bool) {
			r.onLoop(func() { isListed = len(r.Connections(Query{User: user})) == 1 })
			return isListed
		})
		check(t, c.Close())
	}
}

func TestAnAMQP10DeliveryIsFlaggedIfItsLeaseEndsBeforeItIsWritten(t *testing.T) {
	r := newRig(t, Options{})
	c := &conn{server: r.Server, terms: terms{isV1: true, frameBytesMax: amqp1.FrameBytesMin}, flushDue: true}
	s, leases := &session{channel: &channel{conn: c}}, [4]fakeLease{}
	s.window = 10
	s.addConsumer(&link{session: s, state: linkAttached}, "", nil)
	for i := range leases {
		s.Deliver(broker.Delivery{Tag: uint64(i + 1), Lease: broker.Lease{Holder: &leases[i]}, Message: amqp.NewMessage("", "q", nil, make([]byte, i/2*1000))}) // The last two need several frames.
	}
	var e encoding
	for i := range c.outputs.items {
		e.add(&c.outputs.items[i], &c.terms)
	}
	leases[1].ended.Store(true)
	leases[3].ended.Store(true)
	e.flagEnded(time.Second)

	var payload []byte
	var headers []any
	for rest := e.bytes; len(rest) > 0; {
		f, size, _ := amqp1.CutFrame(rest, amqp1.FrameBytesMin)
		transfer, part, _ := amqp1.Decode(f.Body)
		if payload, rest = append(payload, part...), rest[size:]; !transfer.(*amqp1.Transfer).More {
			var m amqp1.Sections
			same(t, m.Parse(payload) == nil, true)
			headers, payload = append(headers, m.FirstAcquirer, int(m.DeliveryCount)), nil
		}
	}
	same(t, headers, []any{true, 0, false, 1, true, 0, false, 1})
}
