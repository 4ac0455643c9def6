package amqp

import (
	"bytes"
	"encoding/json"
	"iter"
)

// jsonScanner splits JSON that is known to be valid. A json.Decoder takes thirty times as long, which for
// the definitions of a million queues is longer than making them. On other input it does not panic, and ends.
type jsonScanner struct{ rest []byte }

func isJSONFiller(c byte) bool { return c <= ' ' || c == ',' || c == ':' }

func (s *jsonScanner) skipFiller() {
	for len(s.rest) > 0 && isJSONFiller(s.rest[0]) {
		s.rest = s.rest[1:]
	}
}

// next returns a bracket, a string with its quotes, a number or a word. At the end it returns a closing bracket.
func (s *jsonScanner) next() (token []byte) {
	if s.skipFiller(); len(s.rest) == 0 {
		return []byte("]")
	}
	b, end := s.rest, 1
	switch b[0] {
	case '{', '}', '[', ']':
	case '"':
		for ; end < len(b) && b[end] != '"'; end++ {
			if b[end] == '\\' {
				end++
			}
		}
		end = min(end+1, len(b))
	default:
		for end < len(b) && !isJSONFiller(b[end]) && b[end] != '}' && b[end] != ']' {
			end++
		}
	}
	s.rest = b[end:]
	return b[:end:end]
}

// closes takes the next token if it is a closing bracket, and reports whether it is.
func (s *jsonScanner) closes() bool {
	if s.skipFiller(); len(s.rest) > 0 && s.rest[0] != '}' && s.rest[0] != ']' {
		return false
	}
	s.next()
	return true
}

// value returns the whole of the next value.
func (s *jsonScanner) value() []byte {
	s.skipFiller()
	start := s.rest
	for depth := 0; ; {
		switch s.next()[0] {
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		}
		if end := len(start) - len(s.rest); depth <= 0 {
			return start[:end:end]
		}
	}
}

func unquoteJSON(token []byte) []byte {
	if len(token) >= 2 && bytes.IndexByte(token, '\\') < 0 {
		return token[1 : len(token)-1]
	}
	var text string
	_ = json.Unmarshal(token, &text) // It is valid.
	return []byte(text)
}

// JSONItems yields the items of a valid array, and nothing for any other value.
func JSONItems(text []byte) iter.Seq[json.RawMessage] {
	return func(yield func(json.RawMessage) bool) {
		s := jsonScanner{text}
		for isArray := s.next()[0] == '['; isArray && !s.closes() && yield(s.value()); {
		}
	}
}

// JSONMembers yields the keys and values of a valid object, and nothing for any other value.
func JSONMembers(text []byte) iter.Seq2[[]byte, json.RawMessage] {
	return func(yield func([]byte, json.RawMessage) bool) {
		s := jsonScanner{text}
		for isObject := s.next()[0] == '{'; isObject && !s.closes() && yield(unquoteJSON(s.next()), s.value()); {
		}
	}
}
