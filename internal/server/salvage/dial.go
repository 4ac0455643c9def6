package salvage

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/url"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
)

const dialPatience = 30 * time.Second

// zeroKeeper lies under the client library, which never sends a priority of 0. A quorum queue ranks a message
// without a priority above those of 1 to 3. So while restores is set, this puts the zero back into content headers.
type zeroKeeper struct {
	net.Conn
	restores atomic.Bool
	greeted  bool
	partial  []byte // the start of a frame
}

func (k *zeroKeeper) Write(b []byte) (int, error) {
	if !k.greeted { // The greeting is no frame, and is written alone.
		k.greeted = true
		return k.Conn.Write(b)
	}
	var out []byte
	for k.partial = append(k.partial, b...); ; {
		frame, size, wrong := amqp.CutFrame(k.partial, 1<<30)
		if wrong != nil {
			return 0, wrong
		}
		if size > len(k.partial) {
			break
		}
		out, k.partial = k.appendFrame(out, frame), k.partial[size:]
	}
	_, err := k.Conn.Write(out)
	return len(b), err
}

func (k *zeroKeeper) appendFrame(b []byte, f amqp.Frame) []byte {
	if f.Type == amqp.FrameHeader && k.restores.Load() {
		bodyBytes, header, wrong := amqp.ParseContentHeader(f.Payload)
		if p, err := amqp.ParseProperties(header); wrong == nil && err == nil {
			p.Priority = new(uint8)
			return amqp.AppendContentHeader(b, f.Channel, p.Encode(), int(bodyBytes))
		}
	}
	return amqp.AppendFrame(b, f.Type, f.Channel, f.Payload)
}

// dial connects to a vhost, or to the URL's if that is empty. It sees to TLS itself, since the keeper must lie above that.
func dial(address, vhost string) (*amqp091.Connection, *zeroKeeper, error) {
	uri, err := amqp091.ParseURI(address)
	if err != nil {
		return nil, nil, err
	}
	plain, err := url.Parse(address)
	if err != nil {
		return nil, nil, err
	}
	plain.Scheme, plain.Host = "amqp", net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port))
	var secure *tls.Config
	if uri.Scheme == "amqps" {
		if secure, err = tlsConfigOf(uri); err != nil {
			return nil, nil, err
		}
	}
	keeper := new(zeroKeeper)
	conn, err := amqp091.DialConfig(plain.String(), amqp091.Config{Vhost: vhost, Dial: func(network, addr string) (_ net.Conn, err error) {
		if keeper.Conn, err = amqp091.DefaultDial(dialPatience)(network, addr); err == nil && secure != nil {
			keeper.Conn = tls.Client(keeper.Conn, secure)
		}
		return keeper, err
	}})
	return conn, keeper, err
}

// tlsConfigOf reads the URL's parameters as the client library does.
func tlsConfigOf(uri amqp091.URI) (*tls.Config, error) {
	config := &tls.Config{ServerName: cmp.Or(uri.ServerName, uri.Host), MinVersion: tls.VersionTLS12}
	if uri.CACertFile != "" {
		authorities, err := os.ReadFile(uri.CACertFile)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM(authorities)
	}
	if uri.CertFile != "" && uri.KeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(uri.CertFile, uri.KeyFile)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}
