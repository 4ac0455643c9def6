package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// routes is a router that knows the local IP for some seeds.
type routes map[string]string

func (r routes) route(_ context.Context, addr string) (net.IP, error) {
	if ip, isKnown := r[addr]; isKnown {
		return net.ParseIP(ip), nil
	}
	return nil, errors.New("no such host")
}

func joining(seeds ...string) Config {
	return Config{Peer: ":7672", Join: seeds, Log: slog.New(slog.DiscardHandler)}
}

func TestLoopbackIsAdvertisedOnlyIfEverySeedIsThere(t *testing.T) {
	known := routes{"own:1": "127.0.0.1", "other:1": "10.0.0.7", "localhost:1": "127.0.0.1", "127.0.0.2:1": "127.0.0.1"}
	for _, scene := range []struct {
		seeds []string
		want  string
	}{
		{[]string{"own:1", "unknown:1", "other:1"}, "10.0.0.7:7672"},
		{[]string{"own:1", "unknown:1"}, "own:7672"},
		{[]string{"own:1"}, "own:7672"},
		{[]string{"localhost:1", "127.0.0.2:1"}, "127.0.0.1:7672"},
	} {
		if got, err := advertised(t.Context(), joining(scene.seeds...), known.route); got != scene.want || err != nil {
			t.Errorf("with the seeds %q it advertises %q, %v", scene.seeds, got, err)
		}
	}
}

func TestAStartWaitsForItsNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		late := func(ctx context.Context, addr string) (net.IP, error) {
			if time.Since(began) < time.Hour {
				return routes{"localhost:1": "127.0.0.1"}.route(ctx, addr)
			}
			return routes{"other:1": "10.0.0.7"}.route(ctx, addr)
		}
		stopped, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if got, err := advertised(stopped, joining("localhost:1", "other:1"), late); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a node that is stopped meanwhile advertises %q, %v", got, err)
		}
		if got, err := advertised(t.Context(), joining("localhost:1", "other:1"), late); got != "10.0.0.7:7672" || err != nil {
			t.Errorf("it advertises %q, %v", got, err)
		}
	})
}
