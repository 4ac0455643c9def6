package broker

import (
	"bytes"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/frontend/form"
)

// Drover keeps what it knows about a message in headers, beside those of its publisher. withoutReserved is the one place that
// removes them from a client's message, whichever protocol brought it. So their readers can believe them.

// reservedHeaderPrefix begins each of reservedHeaders.
const reservedHeaderPrefix = "x-drover-"

// restoreHeader shows a message of an older `drover republish`.
const restoreHeader = "x-drover-restore"

var reservedHeaders = []string{
	form.TrailHeader, form.CopiesHeader, form.BccHeader, form.LatestHeader, form.UndoneHeader, form.RejectionsHeader, form.TakersHeader, form.KeyholderHeader, form.NoTableHeader,
	amqp.OriginField, amqp.SectionsField, amqp.EnvelopeField, form.MandatoryHeader,
	// The tools of v0.5.0 read and write these, and would believe a client that forged them.
	amqp.MoveField, restoreHeader, "x-drover-1-0", "x-drover-outlives-ttl", "x-drover-ttl-left", "x-drover-died-in",
}

// mayWrite reports whether the client is believed about a reserved header. isMoved says that its message's origin is.
func (a *acceptor) mayWrite(header string, isMoved bool) bool {
	switch {
	case a.isSession:
		return header == amqp.SectionsField // The gateway has written it.
	case header == form.TrailHeader, header == form.CopiesHeader, header == form.TakersHeader: // They count from the last publish.
		return false
	case isMoved:
		return header == amqp.SectionsField || strings.HasPrefix(header, form.TrailHeader)
	case header == amqp.SectionsField: // An operator sends a salvaged delayed message through its exchange.
		return a.conn.impersonates || a.conn.administers
	}
	return a.conn.impersonates && (header == amqp.OriginField || header == form.BccHeader)
}

// withoutReserved returns a client's message without what only the broker may say.
func (a *acceptor) withoutReserved(m amqp.Message, isMoved bool) amqp.Message {
	h := m.Header()
	if mentions := bytes.Count(h, []byte(reservedHeaderPrefix)); mentions == 0 || mentions == 1 && a.isSession {
		return m
	}
	for _, name := range reservedHeaders {
		if !a.mayWrite(name, isMoved) && h.HasField(name) {
			h = h.WithoutField(name)
		}
	}
	h = amqp1.WithoutEntries(h, func(name []byte) bool { return slices.Contains(reservedHeaders, string(name)) })
	if len(h) == len(m.Header()) {
		return m
	}
	return m.WithHeader(h)
}

// markCopiedDeaths gives an empty trail to a client's message that has x-death. Any death removes or extends that.
// The mark is on the client's message, and not on the dead letter, because the letters that older releases stored have none.
func markCopiedDeaths(m amqp.Message) amqp.Message {
	if h := m.Header(); h.HasField("x-death") {
		return m.WithHeader(h.WithField(form.TrailHeader, []any{}))
	}
	return m
}
