package amqp

import (
	"reflect"
	"strings"
	"testing"
)

func TestAnEnvelopeHoldsTheLargestHeaderAndOnlyAWholeOneIsOpened(t *testing.T) {
	name := strings.Repeat("n", ShortStringMax)
	m := Moved{Flags: allMoveFlags, TTLSecondsLeft: 7, DiedIn: name, Exchange: name, Key: name, Body: []byte("body")}
	m.Header = Properties{Headers: Table{"p": strings.Repeat("x", HeaderBytesMax-13)}}.Encode()
	header, body := m.Wrap()
	if got, ok := Unwrap(header, body); !ok || !reflect.DeepEqual(got, m) || len(m.Header) != HeaderBytesMax {
		t.Fatalf("a header of %d bytes does not come out as it went in", len(m.Header))
	}
	for n := 0; n < header.EnvelopeBytes(); n += 97 {
		if _, ok := Unwrap(header, body[:n]); ok {
			t.Errorf("it is opened with %d bytes", n)
		}
	}
	if _, ok := Unwrap(envelopeHeader(header.EnvelopeBytes()+1), body); ok {
		t.Error("it is opened although its header hides a byte of the body from the limit")
	}
}
