package rabbit

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"sync"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// Decoded headers can take eighty times their stored size, and a body six times its own as JSON. So a get or a
// peek holds its messages as they are stored, and converts each only while it writes the answer.

// decoding lets the process hold one message's decoded headers at a time. It is never held across a write to a client.
var decoding sync.Mutex

// textPieceBytes is how much of a body is escaped at a time.
const textPieceBytes = 32 << 10

// shown is a message that a get or a peek has found. The delivery may have only the start of its bodyBytes.
type shown struct {
	broker.Delivery
	bodyBytes int
}

// answer writes a JSON array of Message. A bufio.Writer keeps its first error, and that means that the client has gone.
func (g GetRequest) answer(messages []shown) http.HandlerFunc {
	return web.Pieces(func(out *bufio.Writer) { g.writeAll(out, messages, func(*shown) {}) })
}

func (g GetRequest) writeAll(out *bufio.Writer, messages []shown, before func(*shown)) {
	_ = out.WriteByte('[')
	for i := range messages {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		before(&messages[i])
		g.write(out, &messages[i])
	}
	_, _ = out.WriteString("]\n")
}

func (g GetRequest) write(out *bufio.Writer, m *shown) {
	body, encoding := g.payload(m)
	head := m.withoutPayload(encoding)
	_, _ = out.Write(head[:len(head)-len("}")])
	_, _ = out.WriteString(`,"payload":"`)
	if encoding == "base64" {
		encoder := base64.NewEncoder(base64.StdEncoding, out)
		_, _ = encoder.Write(body)
		_ = encoder.Close()
	} else {
		writeEscaped(out, body)
	}
	_, _ = out.WriteString(`"}`)
}

// payload returns the part of a body that is to be shown, and how.
func (g GetRequest) payload(m *shown) (body []byte, encoding string) {
	body = m.Message.Body()
	if g.Truncate > 0 {
		body = body[:min(len(body), g.Truncate)]
	}
	if len(body) < m.bodyBytes && g.Encoding != "base64" {
		body = withoutCutRune(body)
	}
	if g.Encoding == "base64" || !utf8.Valid(body) {
		return body, "base64"
	}
	return body, "string"
}

// withoutPayload returns a JSON object with the other keys of a Message.
func (m *shown) withoutPayload(encoding string) []byte {
	decoding.Lock()
	defer decoding.Unlock()
	doc := struct {
		Message
		Payload string `json:"payload,omitempty"`
	}{Message: Message{
		Exchange: string(m.Message.Exchange()), RoutingKey: string(m.Message.RoutingKey()), Properties: newProperties(m.Message.Header().WithoutSections()),
		PayloadEncoding: encoding, PayloadBytes: m.bodyBytes, Redelivered: m.Redelivered, MessageCount: m.Remaining,
	}}
	doc.spellOutBinaries()
	text, err := json.Marshal(doc)
	if err != nil {
		panic(err) // All that JSON lacks has been spelled out. The HTTP server logs this, and breaks the response.
	}
	return text
}

// writeEscaped writes valid UTF-8 as the inside of a JSON string.
func writeEscaped(out *bufio.Writer, text []byte) {
	for len(text) > 0 {
		piece := withoutCutRune(text[:min(len(text), textPieceBytes)])
		quoted, _ := json.Marshal(string(piece)) // A string cannot fail.
		_, _ = out.Write(quoted[1 : len(quoted)-1])
		text = text[len(piece):]
	}
}

// withoutCutRune keeps a text from passing for binary because it was cut in the middle of a character.
func withoutCutRune(start []byte) []byte {
	for cut := range min(utf8.UTFMax, len(start)) {
		if text := start[:len(start)-cut]; utf8.Valid(text) {
			return text
		}
	}
	return start
}
