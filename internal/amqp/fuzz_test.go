package amqp

import (
	"bytes"
	"encoding/json"
	"testing"
)

func FuzzTable(f *testing.F) {
	f.Add(must(everyType.MarshalBinary()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var first, second Table
		if first.UnmarshalBinary(raw) != nil {
			return
		}
		if err := second.UnmarshalBinary(must(first.MarshalBinary())); err != nil || !first.Equal(second) {
			t.Fatalf("%v became %v: %v", first, second, err)
		}
		must(json.Marshal(first))
	})
}

func FuzzMethod(f *testing.F) {
	for _, blank := range allMethods {
		f.Add(AppendMethod(nil, 1, filled(blank)))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		frame, size, err := CutFrame(raw, FrameBytesMin)
		if err != nil || size > len(raw) {
			return
		}
		ParsePublish(frame.Payload)
		ParseSettle(frame.Payload)
		ParseContentHeader(frame.Payload)
		m, err := ParseMethod(frame.Payload)
		if err != nil {
			return
		}
		canonical := AppendMethod(nil, 1, m)
		if again, err := ParseMethod(payloadOf(canonical)); err != nil || !bytes.Equal(AppendMethod(nil, 1, again), canonical) {
			t.Fatalf("%v became %v: %v", m, again, err)
		}
	})
}

func FuzzHeader(f *testing.F) {
	f.Add([]byte(everyProperty.Encode()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		Message(raw).Parts()
		h := Header(raw)
		h.TTL()
		h.Field("A")
		with := h.WithField("n", true)
		if h.Check() != nil {
			return
		}
		if p := must(ParseProperties(with)); p.Headers["n"] != true || with.Check() != nil {
			t.Fatalf("%q became %q", h, with)
		}
	})
}
