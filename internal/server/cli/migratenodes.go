package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/migrate"
)

// urlSeparator does not match a comma in a password.
var urlSeparator = regexp.MustCompile(`,(https?://)`)

func newClients(urls, caFile string) (clients []*client, _ error) {
	for u := range strings.SplitSeq(urlSeparator.ReplaceAllString(urls, "\n$1"), "\n") {
		c, err := newClient(u, caFile)
		if err != nil {
			return nil, err
		}
		clients = append(clients, c)
	}
	return clients, nil
}

// brokerOf makes some nodes one end of a migration. It asks one of them until that fails, and then the next.
func brokerOf(role string, urls []url.URL, nodes ...*client) migrate.Broker {
	c := nodes[0]
	var failures atomic.Uint64
	atAnyNode := func(ctx context.Context, ask func(*client) error) (err error) {
		for range nodes {
			n := failures.Load()
			if err = ask(nodes[n%uint64(len(nodes))]); err == nil {
				return nil
			}
			_, isOut := errors.AsType[*transient](err)
			if isOut {
				failures.CompareAndSwap(n, n+1)
			}
			if !isOut || ctx.Err() != nil {
				break
			}
		}
		return fmt.Errorf("the %s's API: %w", role, err)
	}
	return migrate.Broker{
		API: func(ctx context.Context, method, path string, body, doc any) error {
			return atAnyNode(ctx, func(node *client) error {
				if method == http.MethodGet { // A write that is given up could still apply later.
					return node.readUnlessSilent(ctx, path, doc, nodes)
				}
				return node.call(ctx, method, path, body, doc)
			})
		},
		Import: func(ctx context.Context, file json.RawMessage) (doc rabbit.Imported, _ error) {
			err := atAnyNode(ctx, func(node *client) (err error) {
				doc, err = node.importFile(ctx, "", file)
				return err
			})
			return doc, err
		},
		Store:   backupClientOf(leaderlessPatience, nodes...),
		APIUser: c.login.Username(), APIHost: (&url.URL{Host: c.host}).Hostname(),
		URLs: urls, TLS: c.http.Transport.(*http.Transport).TLSClientConfig.Clone(),
	}
}

// probePatience is how long a node may take over a request that costs it nothing.
const probePatience = 2 * time.Second

func (c *client) probe(ctx context.Context, within time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return c.call(ctx, http.MethodGet, "/api/whoami", nil, nil)
}

// readUnlessSilent gives up on a node that answers nothing while another does, or for long. A large list takes minutes, so its own time cannot tell.
func (c *client) readUnlessSilent(ctx context.Context, path string, doc any, nodes []*client) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := c.unreachable(context.DeadlineExceeded)
	go func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-time.After(probePatience / 2):
				isOtherUp := func(other *client) bool { return other != c && other.probe(ctx, probePatience) == nil }
				if c.probe(ctx, probePatience) != nil && (slices.ContainsFunc(nodes, isOtherUp) || errors.Is(c.probe(ctx, callPatience), context.DeadlineExceeded)) {
					cancel(silence)
				}
			}
		}
	}()
	err := c.call(ctx, http.MethodGet, path, nil, doc)
	if err != nil && errors.Is(context.Cause(ctx), silence) {
		return silence
	}
	return err
}
