package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// TokenBytesMax bounds the text of a token.
	TokenBytesMax = 16 << 10
	// TokenUserPrefix keeps the users of tokens apart from local users of the same name.
	TokenUserPrefix = "oauth:"
)

// ErrNoKeys is no verdict on a token: the node lacks its key, and cannot ask the provider.
var ErrNoKeys = errors.New("the token cannot be checked, since this node cannot fetch the provider's keys")

// A TokenRefusal says why a token is not accepted. It never quotes the token.
type TokenRefusal struct {
	// Name is empty unless the token's signature was right.
	Name   string
	Reason string
}

func (r *TokenRefusal) Error() string { return "the token " + r.Reason }

// A TokenChecker verifies the text of a token. It may wait for the provider, and so must not be called on the loop.
// Its error is a *TokenRefusal, ErrNoKeys or that of ctx.
type TokenChecker interface {
	Check(ctx context.Context, text string) (*Token, error)
}

// A Token is a verified access token. It alone says what its holder may do: no local user's tags or permissions apply.
// It never changes.
type Token struct {
	// Name is the provider's name for the holder.
	Name    string
	Tags    []string
	Expires time.Time
	// LimitsKeys says that a scope lets the holder publish with some routing keys, and not with all.
	LimitsKeys bool

	scopes       []scope
	keyIsTrusted func() bool
}

// NewToken reads scopes that have lost their prefix, and ignores those that it does not know.
// keyIsTrusted reports, without blocking, whether the provider still lists the key that signed the token.
func NewToken(name string, scopes []string, expires time.Time, keyIsTrusted func() bool) *Token {
	t := &Token{Name: name, Expires: expires, keyIsTrusted: keyIsTrusted}
	for _, text := range scopes {
		if tag, isTag := strings.CutPrefix(text, "tag:"); isTag {
			t.Tags = append(t.Tags, tag)
		} else if s, ok := parseScope(text); ok {
			t.scopes = append(t.scopes, s)
			t.LimitsKeys = t.LimitsKeys || s.access == Write && s.key.literals != nil && !s.key.matchesAll()
		}
	}
	return t
}

// User is the holder's name in the cluster: in the audit, in lists of connections and in limits.
func (t *Token) User() string { return TokenUserPrefix + t.Name }

// Lapsed returns why the token gives no access any longer, or nil. It does not block.
func (t *Token) Lapsed(now time.Time) error {
	switch {
	case !now.Before(t.Expires):
		return &TokenRefusal{t.Name, "expired at " + t.Expires.UTC().Format(time.RFC3339)}
	case !t.keyIsTrusted():
		return &TokenRefusal{t.Name, "was signed with a key that the provider has withdrawn"}
	}
	return nil
}

// MemoryBytes estimates what the token takes, with one Permission.
func (t *Token) MemoryBytes() (total int64) {
	const scopeBytes, literalBytes = 200, 16
	for _, s := range t.scopes {
		total += scopeBytes
		for _, w := range [...]wildcard{s.vhost, s.name, s.key} {
			total += int64(2*len(w.text) + literalBytes*len(w.literals))
		}
	}
	return total
}

// Admits reports whether any scope covers a vhost, which need not exist.
func (t *Token) Admits(vhost string) bool {
	return slices.ContainsFunc(t.scopes, func(s scope) bool { return s.vhost.in(vhost).matches(vhost) })
}

// Permission says which queues and exchanges of a vhost the holder may use.
func (t *Token) Permission(vhost string) *Permission {
	return t.collect(vhost, func(s scope) (wildcard, bool) { return s.name, true })
}

// TopicPermission says which routing keys the holder may use with a topic exchange.
// As in RabbitMQ, a scope without a third part allows none.
func (t *Token) TopicPermission(vhost, exchange string) *Permission {
	return t.collect(vhost, func(s scope) (wildcard, bool) {
		isWidened := s.access == Read && strings.Contains(s.key.text, VHostVariable) && HasTopicWildcard(vhost)
		return s.key, s.key.literals != nil && !isWidened && s.name.in(vhost).matches(exchange)
	})
}

func (t *Token) collect(vhost string, pick func(scope) (wildcard, bool)) *Permission {
	var found [3]anyOf
	for _, s := range t.scopes {
		if w, applies := pick(s); applies && s.vhost.in(vhost).matches(vhost) {
			found[s.access] = append(found[s.access], w.in(vhost))
		}
	}
	p := new(Permission)
	for a, wildcards := range found {
		if wildcards != nil {
			p.patterns[a] = wildcards
		}
	}
	return p
}

// IsToken reports whether a password is to be taken for a token: single sign-on is configured, and it has the form of a JWT.
func (v *Verifier) IsToken(password string) bool {
	const bytesMin = 100 // The shortest signature alone takes 86.
	isJSON := strings.HasPrefix(password, "ey") || strings.HasPrefix(password, "ew")
	return v.Tokens != nil && len(password) >= bytesMin && isJSON && strings.Count(password, ".") == 2
}

// VerifyToken is Verify for a token, with the errors of a TokenChecker. A refusal is audited and delayed like that of a password.
func (v *Verifier) VerifyToken(ctx context.Context, from, text string) (*Token, error) {
	began := time.Now()
	if v.Tokens == nil {
		return nil, v.refuseToken(ctx, from, began, &TokenRefusal{Reason: "cannot be used, since this node has no --oauth-settings"})
	}
	token, err := v.Tokens.Check(ctx, text)
	if refusal, ok := errors.AsType[*TokenRefusal](err); ok {
		return nil, v.refuseToken(ctx, from, began, refusal)
	}
	return token, err
}

// VerifyRenewal is VerifyToken for a token that is to replace the one of a connection of user.
func (v *Verifier) VerifyRenewal(ctx context.Context, from, user, text string) (*Token, error) {
	token, err := v.VerifyToken(ctx, from, text)
	if err == nil && token.User() != user {
		return nil, v.refuseToken(ctx, from, time.Now(), &TokenRefusal{token.Name, fmt.Sprintf("is for another user than '%s'", user)})
	}
	return token, err
}

func (v *Verifier) refuseToken(ctx context.Context, from string, began time.Time, refusal *TokenRefusal) error {
	v.NoteFailure(from, TokenUserPrefix+cmp.Or(refusal.Name, "?"))
	return cmp.Or[error](v.delayRefusal(ctx, from, began), refusal)
}
