package auth

import (
	"net/url"
	"strings"
	"time"
)

const (
	// keyScopesBytesMax bounds KeyScopes, which each of the holder's messages carries.
	keyScopesBytesMax = 1 << 10
	// limitsEveryExchange allows nothing, since its key is longer than any. It stands for the scopes that did not fit.
	limitsEveryExchange = "..."
)

// KeyScopes writes down the routing keys with which the holder may publish in a vhost, so that they outlast the token.
// If there are too many scopes, the text allows fewer keys than the token does.
func (t *Token) KeyScopes(vhost string) string {
	var text strings.Builder
	for _, s := range t.scopes {
		if s.access != Write || s.key.literals == nil || s.name.literals == nil || !s.vhost.in(vhost).matches(vhost) {
			continue
		}
		next := s.name.in(vhost).escaped() + "/" + s.key.in(vhost).escaped() + " "
		if text.Len()+len(next) > keyScopesBytesMax {
			return text.String() + limitsEveryExchange
		}
		text.WriteString(next)
	}
	return text.String()
}

func (w wildcard) escaped() string { return w.join(url.QueryEscape, "*") }

// KeysAt is Token.TopicPermission for a text from KeyScopes.
func KeysAt(keyScopes, exchange string) *Permission {
	var scopes []string
	for text := range strings.FieldsSeq(keyScopes) {
		if text == limitsEveryExchange {
			text = "*/" + strings.Repeat("-", keyScopesBytesMax)
		}
		scopes = append(scopes, "write:*/"+text)
	}
	return NewToken("", scopes, time.Time{}, nil).TopicPermission("", exchange)
}
