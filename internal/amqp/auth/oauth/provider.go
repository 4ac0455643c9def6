package oauth

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// fetchPeriod bounds how long a node goes on trusting a key that the provider has withdrawn.
	fetchPeriod = time.Minute
	// fetchSpacing is the least time between the starts of two fetches, whatever tokens strangers send.
	fetchSpacing = 3 * time.Second
	fetchTimeout = 5 * time.Second
	// documentBytesMax bounds an answer of the provider.
	documentBytesMax = 1 << 20
)

// endpoints is the part of a discovery document that Drover uses.
type endpoints struct {
	Keys string `json:"jwks_uri"`
	LoginEndpoints
}

// knowledge is what a node knows of the provider after a fetch. It never changes.
type knowledge struct {
	endpoints endpoints
	keys      []signingKey
	// unusable says, by their IDs, why other keys of the provider's set verify nothing.
	unusable map[string]string
	// failure is that of the latest fetch. The rest is then from an earlier one.
	failure error
}

func (k *knowledge) has(thumbprint string) bool {
	for i := range k.keys {
		if k.keys[i].thumbprint == thumbprint {
			return true
		}
	}
	return false
}

// A Provider is a node's view of the service that issues tokens. Any goroutine may use it.
type Provider struct {
	settings   *Settings
	http       *http.Client
	processors chan struct{} // one token for each signature that is being checked
	known      atomic.Pointer[knowledge]
	wanted     chan struct{}                 // full if a login waits for a fetch
	nextFetch  atomic.Pointer[chan struct{}] // closed at the end of the next fetch to begin
}

// New returns a Provider that has only the keys in the settings, until Run fetches more.
func New(s *Settings) *Provider {
	p := &Provider{
		settings: s, http: HTTPClient(s.authorities),
		processors: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), wanted: make(chan struct{}, 1),
	}
	p.known.Store(&knowledge{keys: s.fixedKeys})
	p.nextFetch.Store(new(make(chan struct{})))
	return p
}

// Run keeps the keys up to date until ctx ends. It reports the outcome of each fetch, and why some keys are unusable.
func (p *Provider) Run(ctx context.Context, report func(failure error, unusable map[string]string)) {
	defer p.http.CloseIdleConnections()
	for p.settings.fetches() && ctx.Err() == nil {
		spaced := time.After(fetchSpacing)
		done := p.nextFetch.Swap(new(make(chan struct{})))
		known := *p.known.Load()
		known.failure = p.fetch(ctx, &known)
		p.known.Store(&known)
		close(*done)
		if ctx.Err() != nil {
			return
		}
		if report(known.failure, known.unusable); known.failure == nil {
			select {
			case <-time.After(fetchPeriod):
			case <-p.wanted:
			case <-ctx.Done():
			}
		}
		select {
		case <-spaced:
		case <-ctx.Done():
		}
	}
}

// awaitFetch waits for a fetch that begins after the call. All who wait share it, so bad tokens
// can neither cause more fetches nor use up the one that a token with a new key needs.
func (p *Provider) awaitFetch(ctx context.Context) (*knowledge, error) {
	done := *p.nextFetch.Load()
	select {
	case p.wanted <- struct{}{}:
	default:
	}
	select {
	case <-done:
		return p.known.Load(), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// fetch updates as much of k as it can.
func (p *Provider) fetch(ctx context.Context, k *knowledge) error {
	undiscovered := p.discover(ctx, k)
	address := cmp.Or(p.settings.endpoints.Keys, k.endpoints.Keys)
	if address == "" {
		return cmp.Or(undiscovered, fmt.Errorf("%s names no jwks_uri", p.settings.discoveryURL))
	}
	var set struct{ Keys []json.RawMessage }
	if err := p.get(ctx, address, &set); err != nil {
		return err
	}
	if set.Keys == nil { // An empty list withdraws every key. Any other answer is not the provider's.
		return fmt.Errorf("%s answered without a list of keys", address)
	}
	k.keys, k.unusable = readKeySet(set.Keys)
	k.keys = slices.Concat(p.settings.fixedKeys, k.keys)
	return undiscovered
}

func (p *Provider) discover(ctx context.Context, k *knowledge) error {
	if p.settings.discoveryURL == "" {
		return nil
	}
	var found endpoints
	if err := p.get(ctx, p.settings.discoveryURL, &found); err != nil {
		return err
	}
	if err := checkURLs(found.Authorization, found.Token, found.Device, found.EndSession); err != nil {
		return fmt.Errorf("%s: %w", p.settings.discoveryURL, err)
	}
	k.endpoints = found
	return nil
}

func (p *Provider) get(ctx context.Context, address string, doc any) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	answer, err := p.http.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered with status %d", address, answer.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(answer.Body, documentBytesMax)).Decode(doc); err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	return nil
}
