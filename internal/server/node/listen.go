package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"golang.org/x/net/netutil"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/server/admin"
)

// Strangers must not be able to use up the process's file descriptors: a log
// that cannot open its next file stops the node.
const (
	httpConnectionsMax = 1024
	// httpReadLimit leaves time for the largest import of definitions.
	httpReadLimit      = 2 * time.Minute
	amqpConnectionsMax = 1 << 16
)

// amqpConnectionsAllowed leaves half of the descriptors to the log, peers and HTTP.
func amqpConnectionsAllowed() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return amqpConnectionsMax
	}
	return int(min(amqpConnectionsMax, files.Cur/2))
}

// listen starts the servers that clients and operators reach.
func (n *node) listen() (closeAll func(), err error) {
	cfg := n.config
	secure, err := tlsConfig(cfg)
	if err != nil {
		return nil, err
	}
	verifier := auth.NewVerifier()
	amqp := gateway.New(gateway.Options{
		Loop: n.loop, Latency: &n.latency, Broker: n.core.Broker, Cluster: n.core.Feed.Cluster, Verifier: verifier,
		Node: cfg.Name, Version: admin.Version(), Product: cfg.Product, Log: cfg.Log, ConnectionsMax: amqpConnectionsAllowed(),
	})
	n.gateway.Store(amqp)
	web := &http.Server{
		Handler: admin.New(admin.Options{
			Name: cfg.Name, Loop: n.loop, Feed: n.core.Feed, Broker: n.core.Broker, Local: local{n}, Health: n.core.Health, Latency: &n.latency, Verifier: verifier, Log: cfg.Log,
		}),
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: httpReadLimit, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug),
	}
	closeAll = func() {
		web.Close()
		amqp.Close()
	}
	for _, port := range []struct {
		flag, addr string
		tls        *tls.Config
		serve      func(net.Listener) error
	}{
		{"--amqp", cfg.AMQP, nil, amqp.Serve},
		{"--amqp-tls", cfg.AMQPTLS, secure, amqp.Serve},
		{"--http", cfg.HTTP, secure, web.Serve},
	} {
		if port.addr == "" {
			continue
		}
		l, err := net.Listen("tcp", port.addr)
		if err != nil {
			closeAll()
			return nil, fmt.Errorf("%s: %w", port.flag, err)
		}
		if port.flag == "--http" {
			l = netutil.LimitListener(l, httpConnectionsMax)
		}
		if port.tls != nil {
			l = tls.NewListener(l, port.tls)
		}
		go port.serve(l) // It ends when its server is closed.
	}
	return closeAll, nil
}

func tlsConfig(cfg Config) (*tls.Config, error) {
	if cfg.TLSCert == "" {
		return nil, nil
	}
	cert, err := tls.LoadX509KeyPair(cfg.TLSCert, cfg.TLSKey)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: tls.VersionTLS12}, nil
}

// advertised is the address at which other nodes are told to reach this one.
func advertised(cfg Config) (string, error) {
	if len(cfg.Advertise) > peer.AddrBytesMax {
		return "", fmt.Errorf("--advertise is longer than %d bytes", peer.AddrBytesMax)
	}
	if cfg.Advertise != "" {
		return cfg.Advertise, nil
	}
	host, port, err := net.SplitHostPort(cfg.Peer)
	if err != nil {
		return "", fmt.Errorf("--peer: %w", err)
	}
	if host != "" && !net.ParseIP(host).IsUnspecified() {
		return cfg.Peer, nil
	}
	if host = routeTo(cfg.Join); host == "" {
		if host, err = os.Hostname(); err != nil {
			return "", fmt.Errorf("give --advertise, since this machine has no name: %w", err)
		}
	}
	return net.JoinHostPort(host, port), nil
}

// routeTo returns the local IP that leads to the seeds, loopback only if all are there.
func routeTo(seeds []string) (host string) {
	for _, seed := range seeds {
		conn, err := net.DialTimeout("udp", seed, time.Second) // This sends nothing.
		if err != nil {
			continue
		}
		ip := conn.LocalAddr().(*net.UDPAddr).IP
		conn.Close()
		if host = ip.String(); !ip.IsLoopback() {
			break
		}
	}
	return host
}
