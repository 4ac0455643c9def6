package meta

import (
	iradix "github.com/hashicorp/go-immutable-radix/v2"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/mqtt"
)

// A page ends with the message that takes it to one of these. The last bounds the keys that it looks at.
const (
	retainedPageItems = 128
	retainedPageBytes = 128 << 10
	retainedPageSteps = 4096
)

// RetainedQuery asks for the next page of the retained messages that match some filters, one filter after another.
type RetainedQuery struct {
	VHost   string
	Filters []Subscription
	// From is the first key to look at for the first filter.
	From string `cbor:",omitempty"`
	// ShowsAll takes every key for a match, for a backup.
	ShowsAll bool `cbor:",omitempty"`
	// BytesMax, unless it is zero, ends the page before a message that would take it further, even the first. v0.7.0 ignores it.
	BytesMax int `cbor:",omitempty"`
}

// RetainedPage answers a RetainedQuery. Next is nil in the last page.
type RetainedPage struct {
	Matches []RetainedMatch `cbor:",omitempty"`
	Next    *RetainedQuery  `cbor:",omitempty"`
	// NextBytes is the size of the message that BytesMax has kept out, if it has.
	NextBytes int `cbor:",omitempty"`
}

// RetainedMatch is a message, and the QoS of the filter that it matches.
type RetainedMatch struct {
	_       struct{} `cbor:",toarray"`
	Message amqp.Message
	QoS     byte
}

// FrozenRetained is a vhost's retained messages as they once were. Any goroutine may search them.
type FrozenRetained struct{ messages *iradix.Tree[amqp.Message] }

// FreezeRetained is quick. A vhost that does not exist has no messages.
func (s *State) FreezeRetained(vhost string) FrozenRetained {
	if v := s.VHosts.vhosts[vhost]; v != nil {
		return FrozenRetained{v.retained.messages}
	}
	return FrozenRetained{newRetained().messages}
}

// Answer reads the state.
func (q RetainedQuery) Answer(s *State) RetainedPage {
	page, _ := s.FreezeRetained(q.VHost).Search(q)
	return page
}

// Search answers a query, and says how many keys it has looked at.
func (f FrozenRetained) Search(q RetainedQuery) (_ RetainedPage, steps int) {
	s := retainedSearch{FrozenRetained: f}
	for ; len(q.Filters) > 0; q.Filters, q.From = q.Filters[1:], "" {
		if from, isFull := s.addMatches(&q); isFull {
			q.From = from
			s.page.Next = &q
			break
		}
	}
	return s.page, s.steps
}

// retainedSearch is a page that is being filled.
type retainedSearch struct {
	FrozenRetained
	page         RetainedPage
	steps, bytes int
}

// addMatches adds those of a query's first filter. If the page gets full, it returns the key at which to go on.
func (s *retainedSearch) addMatches(q *RetainedQuery) (from string, isFull bool) {
	filter := q.Filters[0]
	prefix, isExact := mqtt.LiteralPrefix(filter.Key)
	messages := s.seek(max(prefix, q.From))
	for found, m, ok := messages.Next(); ok && mayMatch(found, prefix, isExact); found, m, ok = messages.Next() {
		key := string(found)
		if s.steps++; s.steps > retainedPageSteps || s.bytes >= retainedPageBytes || len(s.page.Matches) >= retainedPageItems {
			return key, true
		}
		switch isMatch := q.ShowsAll || mqtt.Matches(filter.Key, key); {
		case !isMatch:
			next, exists := mqtt.NextCandidate(filter.Key, key)
			if !exists {
				return "", false
			}
			messages = s.seek(next)
		case q.BytesMax > 0 && s.bytes+len(m) > q.BytesMax:
			s.page.NextBytes = len(m)
			return key, true
		default:
			s.page.Matches, s.bytes = append(s.page.Matches, RetainedMatch{Message: m, QoS: filter.QoS}), s.bytes+len(m)
		}
	}
	return "", false
}

func (f FrozenRetained) seek(key string) *iradix.Iterator[amqp.Message] {
	messages := f.messages.Root().Iterator()
	messages.SeekLowerBound([]byte(key))
	return messages
}

func mayMatch(key []byte, prefix string, isExact bool) bool {
	if !isExact && len(key) > len(prefix) {
		key = key[:len(prefix)]
	}
	return string(key) == prefix
}
