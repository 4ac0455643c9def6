package auth

import (
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// VHostVariable, in a scope, stands for the vhost that is being used.
const VHostVariable = "{vhost}"

// A scope is one of RabbitMQ's: ACCESS:VHOST/NAME, or ACCESS:VHOST/NAME/ROUTING_KEY.
type scope struct {
	access           Access
	vhost, name, key wildcard
}

func parseScope(text string) (s scope, ok bool) {
	verb, patterns, _ := strings.Cut(text, ":")
	access := slices.Index([]string{Configure: "configure", Write: "write", Read: "read"}, verb)
	parts := strings.Split(patterns, "/")
	if access < 0 || len(parts) < 2 || len(parts) > 3 {
		return s, false
	}
	s = scope{access: Access(access), vhost: parseWildcard(parts[0]), name: parseWildcard(parts[1])}
	if len(parts) == 3 {
		s.key = parseWildcard(parts[2])
	}
	return s, true
}

// A wildcard is a percent-encoded pattern for a whole name, in which * stands for any text. The zero value matches nothing.
type wildcard struct {
	text     string
	literals []string // the decoded text before, between and after the stars
}

func parseWildcard(text string) wildcard {
	literals := strings.Split(text, "*")
	for i, encoded := range literals {
		var err error
		if literals[i], err = url.QueryUnescape(encoded); err != nil {
			return wildcard{}
		}
	}
	return wildcard{text, literals}
}

// in fills in VHostVariable.
func (w wildcard) in(vhost string) wildcard {
	if !strings.Contains(w.text, VHostVariable) {
		return w
	}
	return parseWildcard(strings.ReplaceAll(w.text, VHostVariable, url.QueryEscape(vhost)))
}

func (w wildcard) matches(name string) bool {
	last := len(w.literals) - 1
	if last <= 0 {
		return last == 0 && name == w.literals[0]
	}
	rest, found := strings.CutPrefix(name, w.literals[0])
	for i := 1; found && i < last; i++ {
		_, rest, found = strings.Cut(rest, w.literals[i])
	}
	return found && strings.HasSuffix(rest, w.literals[last])
}

// anyOf is the matcher of a token's permission.
type anyOf []wildcard

func (a anyOf) Matches(name string) bool {
	return slices.ContainsFunc(a, func(w wildcard) bool { return w.matches(name) })
}

func (a anyOf) MatchesAll() bool { return slices.ContainsFunc(a, wildcard.matchesAll) }

func (a anyOf) String() string {
	choices := make([]string, len(a))
	for i, w := range a {
		choices[i] = w.join(regexp.QuoteMeta, ".*")
	}
	return "(?s)^(?:" + strings.Join(choices, "|") + ")$"
}

// join writes the pattern in another syntax.
func (w wildcard) join(quote func(string) string, star string) string {
	literals := make([]string, len(w.literals))
	for i, literal := range w.literals {
		literals[i] = quote(literal)
	}
	return strings.Join(literals, star)
}

func (w wildcard) matchesAll() bool { return w.text != "" && strings.Trim(w.text, "*") == "" }

// Effort counts a search for a literal at about 16 bytes for one instruction of a regular expression.
func (a anyOf) Effort(name string) (effort int) {
	for _, w := range a {
		effort += len(w.literals) + len(name)/16
	}
	return effort
}
