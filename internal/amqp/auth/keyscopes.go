package auth

import (
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"
)

// KeyScopes are the routing keys with which a token's holder may publish in one vhost. They can be written down, to outlast the token.
// The text has one word for each pattern of exchanges, EXCHANGE/KEY/KEY, and does not depend on the order of the token's scopes.
type KeyScopes []exchangeKeys

type exchangeKeys struct {
	escapedExchange string
	keys            anyOf
}

// KeyScopes returns the token's scopes for writing that have a routing key.
func (t *Token) KeyScopes(vhost string) (all KeyScopes) {
	keys := map[string]anyOf{}
	for _, s := range t.scopes {
		if s.access == Write && s.key.literals != nil && s.name.literals != nil && s.vhost.in(vhost).matches(vhost) {
			exchange := s.name.in(vhost).escaped()
			keys[exchange] = append(keys[exchange], s.key.in(vhost))
		}
	}
	for _, exchange := range slices.Sorted(maps.Keys(keys)) {
		slices.SortFunc(keys[exchange], func(a, b wildcard) int { return strings.Compare(a.text, b.text) })
		all = append(all, exchangeKeys{exchange, keys[exchange]})
	}
	return all
}

// Text writes down all of the scopes.
func (k KeyScopes) Text() string { return k.text(func(keys anyOf) anyOf { return keys }) }

// TextFor is shorter than Text. It gives the same verdict on one routing key, at every exchange.
func (k KeyScopes) TextFor(key string) string {
	return k.text(func(keys anyOf) anyOf {
		if i := slices.IndexFunc(keys, func(w wildcard) bool { return w.matches(key) }); i >= 0 {
			return keys[i : i+1]
		}
		return nil
	})
}

func (k KeyScopes) text(pick func(anyOf) anyOf) string {
	var text strings.Builder
	for _, e := range k {
		text.WriteString(e.escapedExchange)
		for _, key := range pick(e.keys) {
			text.WriteString("/" + key.escaped())
		}
		text.WriteByte(' ')
	}
	return text.String()
}

func (w wildcard) escaped() string { return w.join(url.QueryEscape, "*") }

// KeysAt is Token.TopicPermission for a text of KeyScopes.
func KeysAt(text, exchange string) *Permission {
	p, keys := new(Permission), anyOf{}
	for word := range strings.FieldsSeq(text) {
		if name, _, _ := strings.Cut(word, "/"); parseWildcard(name).matches(exchange) {
			for _, key := range strings.Split(word, "/")[1:] {
				keys = append(keys, parseWildcard(key))
			}
			p.patterns[Write] = keys
		}
	}
	return p
}

// PublisherToken stands for a user's token that is gone. It never lapses, and may only publish: with the keys that a text of KeyScopes
// allows, or with any if that is empty.
func PublisherToken(user, text string) *Token {
	scopes := []string{"write:*/*"}
	if text == "" {
		scopes = []string{"write:*/*/*"}
	}
	for word := range strings.FieldsSeq(text) {
		parts := strings.Split(word, "/")
		if len(parts) == 1 { // TextFor has found no key for this exchange, and no message has an empty one over MQTT.
			parts = append(parts, "")
		}
		for _, key := range parts[1:] {
			scopes = append(scopes, "write:*/"+parts[0]+"/"+key)
		}
	}
	const never = math.MaxInt32 << 8
	return NewToken(strings.TrimPrefix(user, TokenUserPrefix), scopes, time.Unix(never, 0), func() bool { return true })
}
