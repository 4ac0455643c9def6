package oauth

import (
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/auth"
)

// A resource is one of RabbitMQ's resource servers: an audience, and how to read the claims of its tokens.
type resource struct {
	id, prefix  string
	scopeClaims []string // beside the standard ones
	nameClaims  []string // before the standard ones
	aliases     map[string][]string
}

// name is empty if the token has none.
func (r *resource) name(claims map[string]any) string {
	for _, claim := range slices.Concat(r.nameClaims, []string{"sub", "client_id"}) {
		if name, _ := claims[claim].(string); name != "" {
			return name
		}
	}
	return ""
}

// scopes returns those that are meant for this resource, without their prefix.
func (r *resource) scopes(claims map[string]any) (scopes []string) {
	var given []string
	for _, path := range slices.Concat([]string{"scope", "authorization.permissions.scopes"}, r.scopeClaims) {
		given = append(given, r.wordsAt(claims, path)...)
	}
	slices.Sort(given)
	given = slices.Compact(given)
	for _, word := range given { // This does not visit what it appends, so an alias cannot name another.
		given = append(given, r.aliases[word]...)
	}
	for _, word := range given {
		scope, isOurs := strings.CutPrefix(word, r.prefix)
		if !isOurs {
			continue
		}
		if strings.HasPrefix(scope, "tag:") { // A claim that its holder can choose must not become a tag.
			scopes = append(scopes, scope)
		} else if scope, ok := fillIn(scope, claims); ok {
			scopes = append(scopes, scope)
		}
	}
	slices.Sort(scopes)
	return slices.Compact(scopes)
}

// wordsAt follows a path of keys with dots between them, through objects and lists, and returns the words at its end.
func (r *resource) wordsAt(value any, path string) (words []string) {
	switch value := value.(type) {
	case string:
		if path == "" {
			return strings.FieldsFunc(value, func(c rune) bool { return c == ' ' })
		}
	case []any:
		for _, item := range value {
			if word, isText := item.(string); isText && path == "" {
				words = append(words, word) // It is not split: the group "not admins" is not the group "admins".
			} else if path != "" {
				words = append(words, r.wordsAt(item, path)...)
			}
		}
	case map[string]any:
		if path == "" { // The object has the scopes of each resource, without their prefix.
			for _, word := range r.wordsAt(value[r.id], "") {
				words = append(words, r.id+"."+word)
			}
		} else if whole, exists := value[path]; exists { // Some providers name their claims by URLs, which have dots.
			return r.wordsAt(whole, "")
		} else {
			key, rest, _ := strings.Cut(path, ".")
			return r.wordsAt(value[key], rest)
		}
	}
	return words
}

var variable = regexp.MustCompile(`\{[^{}]*\}`)

// fillIn replaces each {CLAIM} in a scope. It encodes the claim's text, so that a star or a slash in it cannot widen the scope.
// It reports false if a claim is missing, or could be no part of a name.
func fillIn(scope string, claims map[string]any) (_ string, ok bool) {
	ok = true
	if parts := strings.SplitN(scope, "/", 3); len(parts) == 3 && strings.HasPrefix(scope, "read:") && bringsTopicWildcard(parts[2], claims) {
		scope = parts[0] + "/" + parts[1] // It then allows no binding's key.
	}
	scope = variable.ReplaceAllStringFunc(scope, func(name string) string {
		if name == auth.VHostVariable {
			return name
		}
		value, _ := claims[name[1:len(name)-1]].(string)
		if value == "" || len(value) > nameBytesMax {
			ok = false
			return ""
		}
		return url.QueryEscape(value)
	})
	return scope, ok
}

// bringsTopicWildcard reports whether a claim that is named in a scope's routing key would be a pattern to an exchange.
func bringsTopicWildcard(key string, claims map[string]any) bool {
	return slices.ContainsFunc(variable.FindAllString(key, -1), func(name string) bool {
		value, _ := claims[name[1:len(name)-1]].(string)
		return auth.HasTopicWildcard(value)
	})
}
