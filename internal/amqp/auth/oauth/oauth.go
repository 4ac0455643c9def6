// Package oauth checks the OAuth 2 access tokens of one provider, with RabbitMQ's settings and scopes.
//
// A token is a signed JWT, so a node checks it alone, against the provider's public keys. One goroutine,
// Provider.Run, fetches those. A login waits for it only if its token names a key that the node does not have.
// Nothing here is stored, or sent to another node. docs/single-sign-on.md describes the settings.
package oauth

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/drover-mq/drover/internal/amqp/auth"
)

const (
	// nameBytesMax is the length of the longest name of a user, queue or exchange.
	nameBytesMax = 255
	// scopesMax is RabbitMQ's bound.
	scopesMax = 2048
	// clockSkew is how far the provider's clock may be ahead. Expiry gets no such allowance.
	clockSkew = time.Minute
)

// Check implements auth.TokenChecker.
func (p *Provider) Check(ctx context.Context, text string) (*auth.Token, error) {
	if len(text) > auth.TokenBytesMax {
		return nil, refusef("", "is longer than %d bytes", auth.TokenBytesMax)
	}
	signed, err := jose.ParseSignedCompact(text, p.settings.algorithms)
	if err != nil {
		return nil, refusef("", "is not a JWT that is signed by one of %v", p.settings.algorithms)
	}
	known := p.known.Load()
	payload, key := p.verify(signed, known)
	if key == "" && p.settings.fetches() { // The provider may have a new key, even under an old ID.
		if known, err = p.awaitFetch(ctx); err != nil {
			return nil, err
		}
		payload, key = p.verify(signed, known)
	}
	switch {
	case key != "":
		return p.settings.read(payload, func() bool { return p.known.Load().has(key) })
	case known.failure != nil && len(p.candidates(signed, known)) == 0:
		return nil, auth.ErrNoKeys
	}
	if why, isListed := known.unusable[signed.Signatures[0].Header.KeyID]; isListed && len(p.candidates(signed, known)) == 0 {
		return nil, refusef("", "names a key of the provider that cannot be used: %s", why)
	}
	return nil, refusef("", "is not signed with any of the provider's keys")
}

// candidates returns the keys that a token's header names. The header's own keys and URLs are never used.
func (p *Provider) candidates(signed *jose.JSONWebSignature, known *knowledge) (keys []signingKey) {
	header := signed.Signatures[0].Header
	id := cmp.Or(header.KeyID, p.settings.defaultKey)
	for _, key := range known.keys {
		if (id == "" || id == key.KeyID) && (key.Algorithm == "" || key.Algorithm == header.Algorithm) {
			keys = append(keys, key)
		}
	}
	return keys
}

// verify returns a token's payload and the thumbprint of its key, or neither.
func (p *Provider) verify(signed *jose.JSONWebSignature, known *knowledge) (payload []byte, thumbprint string) {
	p.processors <- struct{}{}
	defer func() { <-p.processors }()
	for _, key := range p.candidates(signed, known) {
		if payload, err := signed.Verify(key.Key); err == nil {
			return payload, key.thumbprint
		}
	}
	return nil, ""
}

// read judges the claims of a token whose signature is right.
func (s *Settings) read(payload []byte, keyIsTrusted func() bool) (*auth.Token, error) {
	var standard jwt.Claims
	var claims map[string]any
	// This decoder tells "exp" from "EXP", and refuses a claim that occurs twice.
	if cmp.Or(json.Unmarshal(payload, &standard), json.Unmarshal(payload, &claims)) != nil {
		return nil, refusef("", "has malformed claims")
	}
	meant := slices.DeleteFunc(slices.Clone(s.resources), func(r resource) bool { return !standard.Audience.Contains(r.id) })
	r := &s.resources[0]
	if len(meant) > 0 {
		r = &meant[0]
	}
	name, scopes, now := r.name(claims), r.scopes(claims), time.Now()
	switch {
	case name == "" || len(auth.TokenUserPrefix+name) > nameBytesMax || strings.ContainsFunc(name, unicode.IsControl):
		return nil, refusef("", "needs a user's name of 1 to %d bytes, without control characters", nameBytesMax-len(auth.TokenUserPrefix))
	case s.issuer != "" && strings.TrimSuffix(standard.Issuer, "/") != strings.TrimSuffix(s.issuer, "/"):
		return nil, refusef(name, "is from another issuer, %.100q", standard.Issuer)
	case len(meant) == 0 && s.verifyAudience:
		return nil, refusef(name, "is meant for another audience, %.100q", strings.Join(standard.Audience, " "))
	case len(meant) > 1:
		return nil, refusef(name, "has more than one of the resource servers as its audience")
	case standard.Expiry == nil:
		return nil, refusef(name, "has no time of expiry")
	case standard.NotBefore.Time().After(now.Add(clockSkew)):
		return nil, refusef(name, "is not valid yet")
	case len(scopes) > scopesMax:
		return nil, refusef(name, "has more than %d scopes", scopesMax)
	}
	token := auth.NewToken(name, scopes, standard.Expiry.Time(), keyIsTrusted)
	if err := token.Lapsed(now); err != nil {
		return nil, err
	}
	return token, nil
}

func refusef(name, format string, args ...any) error {
	return &auth.TokenRefusal{Name: name, Reason: fmt.Sprintf(format, args...)}
}
