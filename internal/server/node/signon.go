package node

import (
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/auth/oauth"
	"github.com/drover-mq/drover/internal/base/health"
)

// startSignOn lets verifier accept tokens, and fetches the provider's keys until the node stops.
// It returns nil if single sign-on is not configured.
func (n *node) startSignOn(verifier *auth.Verifier) *oauth.Provider {
	if n.config.OAuth == nil {
		return nil
	}
	provider := oauth.New(n.config.OAuth)
	verifier.Tokens = provider
	var told map[string]string
	go provider.Run(n.alive, func(err error, unusable map[string]string) {
		for id, why := range unusable {
			if told[id] != why {
				n.config.Log.Warn("a key of the single sign-on provider verifies no token", "kid", id, "reason", why)
			}
		}
		told = unusable
		n.loop.Post(func() {
			n.core.Health.Set(health.ProviderUnreachable, err != nil, "cannot fetch the keys of the single sign-on provider: %v", err)
		})
	})
	return provider
}
