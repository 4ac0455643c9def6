package verbatim

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/url"
	"strconv"
	"time"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/pemfile"
)

// Dial is amqp091.DialConfig with a limit on the time to connect. It also returns the socket,
// since only closing that ends a write to a broker that has stopped reading.
func Dial(address string, config amqp091.Config, patience time.Duration) (_ *amqp091.Connection, socket net.Conn, _ error) {
	uri, err := amqp091.ParseURI(address)
	if err != nil {
		return nil, nil, err
	}
	plain, err := url.Parse(address)
	if err != nil {
		return nil, nil, err
	}
	// The library would put TLS above the rewriter, so it is told of a plain connection.
	plain.Scheme, plain.Host = "amqp", net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port))
	secure, err := TLSConfig(uri, config.TLSClientConfig)
	if err != nil {
		return nil, nil, err
	}
	config.Dial = func(network, addr string) (stream net.Conn, err error) {
		if socket, err = amqp091.DefaultDial(patience)(network, addr); err != nil {
			return nil, err
		}
		if stream = socket; secure != nil {
			stream = tls.Client(socket, secure)
		}
		return &rewriter{Conn: stream, in: bufio.NewReaderSize(stream, amqp.FrameBytesMax)}, nil
	}
	properties := amqp091.NewConnectionProperties()
	maps.Copy(properties, config.Properties)
	properties["product"], config.Properties = amqp.VerbatimProduct, properties
	conn, err := amqp091.DialConfig(plain.String(), config)
	return conn, socket, err
}

// TLSConfig returns nil unless the scheme is amqps. It adds the URL's parameters, as the library reads them, to a configuration that may be nil.
func TLSConfig(uri amqp091.URI, given *tls.Config) (_ *tls.Config, err error) {
	if uri.Scheme != "amqps" {
		return nil, nil
	}
	config := cmp.Or(given.Clone(), &tls.Config{MinVersion: tls.VersionTLS12})
	config.ServerName = cmp.Or(uri.ServerName, config.ServerName, uri.Host)
	if uri.CACertFile != "" {
		if config.RootCAs, err = pemfile.Authorities(uri.CACertFile, pemfile.ForServers); err != nil {
			return nil, err
		}
	}
	if (uri.CertFile == "") != (uri.KeyFile == "") {
		return nil, errors.New("the URL needs both certfile and keyfile, or neither")
	}
	if uri.CertFile != "" {
		certificate, err := pemfile.KeyPair(uri.CertFile, uri.KeyFile)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}
