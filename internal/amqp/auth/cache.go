package auth

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/amqp/pattern"
)

// ClientIDVariable stands for MQTT's client ID in a topic permission.
const ClientIDVariable = "{client_id}"

// topicVariables are those of a topic permission, in the order of Names.
var topicVariables = []string{"{username}", "{vhost}", ClientIDVariable}

// Names are the values of a topic permission's variables. Without a ClientID, its variable stands for itself.
type Names struct{ User, VHost, ClientID string }

// HasVariables reports whether what a topic permission's pattern allows may depend on Names.
func HasVariables(text string) bool {
	for _, variable := range topicVariables {
		if strings.Contains(text, variable) {
			return true
		}
	}
	return false
}

// A Cache keeps permissions by their text, since a long pattern takes milliseconds to compile and hundreds of kilobytes to keep.
// Unlike the rest of this package it is for one goroutine. The zero value is ready for use.
type Cache struct{ current, earlier map[texts]compiled }

type texts struct {
	patterns [3]string // by Access
	isTopic  bool
}

type compiled struct {
	permission *Permission
	templates  [3]*pattern.Template
	err        error
}

// Len counts the permissions that have been asked for since Age.
func (c *Cache) Len() int { return len(c.current) }

// Age forgets the permissions that nobody has asked for since its last call.
func (c *Cache) Age() { c.earlier, c.current = c.current, nil }

func (c *Cache) get(key texts) compiled {
	found, isKnown := c.current[key]
	if isKnown {
		return found
	}
	if found, isKnown = c.earlier[key]; !isKnown {
		found = key.compile()
	}
	if c.current == nil {
		c.current = map[texts]compiled{}
	}
	c.current[key] = found
	return found
}

func (t texts) compile() (c compiled) {
	if !t.isTopic {
		c.permission, c.err = Compile(t.patterns[Configure], t.patterns[Write], t.patterns[Read])
		return c
	}
	for a, text := range t.patterns {
		if text == "" {
			continue
		}
		if c.templates[a], c.err = pattern.CompileTemplate(text, topicVariables...); c.err != nil {
			return compiled{err: fmt.Errorf("%s pattern: %w", Access(a), c.err)}
		}
	}
	return c
}

// Permission is Compile. Equal patterns give the same Permission.
func (c *Cache) Permission(configure, write, read string) (*Permission, error) {
	found := c.get(texts{patterns: [3]string{Configure: configure, Write: write, Read: read}})
	return found.permission, found.err
}

// TopicPermission returns the routing keys that one client may use. It shares the compiled patterns with all others.
func (c *Cache) TopicPermission(write, read string, n Names) (*Permission, error) {
	key := texts{patterns: [3]string{Write: write, Read: read}, isTopic: true}
	found := c.get(key)
	if found.err != nil {
		return nil, found.err
	}
	values := []string{n.User, n.VHost, n.ClientID}
	if n.ClientID == "" {
		values[2] = ClientIDVariable
	}
	p := new(Permission)
	for a, template := range found.templates {
		if template != nil && mayStandIn(Access(a), key.patterns[a], values) {
			p.patterns[a] = template.With(values...)
		}
	}
	return p, nil
}

// mayStandIn is false for a value that would let a client reach the keys of others: by a wildcard in a binding, or by bytes that are no text.
func mayStandIn(a Access, text string, values []string) bool {
	for i, value := range values {
		isUnsafe := !utf8.ValidString(value) || a == Read && HasTopicWildcard(value)
		if isUnsafe && strings.Contains(text, topicVariables[i]) {
			return false
		}
	}
	return true
}
