package node

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
)

// routeRetry is the pause before the seeds' names are looked up again.
const routeRetry = 500 * time.Millisecond

// A router returns the local IP that leads to an address.
type router func(ctx context.Context, addr string) (net.IP, error)

// advertised is the address at which other nodes are told to reach this one.
// It waits for as long as the seeds cannot tell that, as when a machine starts before its name server.
func advertised(ctx context.Context, cfg Config, route router) (string, error) {
	if len(ident.Cell(CellsMax).Address(cfg.Advertise)) > peer.AddrBytesMax {
		return "", fmt.Errorf("--advertise is longer than %d bytes", peer.AddrBytesMax-len(ident.Cell(CellsMax).Address("")))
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
	for remindAt := time.Now(); ; {
		host, err := ownHost(ctx, cfg.Join, route)
		if err == nil {
			return net.JoinHostPort(host, port), nil
		}
		if !time.Now().Before(remindAt) {
			remindAt = time.Now().Add(joinReminder)
			cfg.Log.Warn("cannot start until it is known which address leads to --join; mend that, or give --advertise", "cause", err)
		}
		select {
		case <-ctx.Done():
			return "", ctx.Err()
		case <-time.After(routeRetry):
		}
	}
}

// ownHost returns what the seeds should call this machine. That is the IP which leads to one of them. Failing that,
// it is a seed's name that only this machine takes for loopback, as Debian does with its own. It is loopback only if every seed says so.
func ownHost(ctx context.Context, seeds []string, route router) (string, error) {
	if len(seeds) == 0 {
		return os.Hostname()
	}
	var ownName, loopback string
	var unroutable error
	for _, seed := range seeds {
		ip, err := route(ctx, seed)
		name, _, _ := net.SplitHostPort(seed)
		switch {
		case err != nil:
			unroutable = err
		case !ip.IsLoopback():
			return ip.String(), nil
		case isLoopbackEverywhere(name):
			loopback = ip.String()
		default:
			ownName = name
		}
	}
	if ownName != "" {
		return ownName, nil
	}
	return loopback, unroutable
}

// isLoopbackEverywhere is for a host that leads to loopback here.
func isLoopbackEverywhere(host string) bool {
	_, notIP := netip.ParseAddr(host)
	label := "." + strings.TrimSuffix(strings.ToLower(host), ".")
	return notIP == nil || host == "" || strings.HasSuffix(label, ".localhost") || label == ".localhost.localdomain"
}

// routeTo is the system's router. It sends nothing to the address.
func routeTo(ctx context.Context, addr string) (net.IP, error) {
	conn, err := (&net.Dialer{Timeout: 2 * time.Second}).DialContext(ctx, "udp", addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).IP, nil
}
