package rabbit

import (
	"bufio"
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// get holds all of its messages until the last, so that each is another. Those that are
// requeued regain their places, flagged, and no delivery attempt is counted.
func (a *API) get(r *http.Request) (any, error) {
	var g GetRequest
	if err := read(r, &g); err != nil {
		return nil, err
	}
	outcome, known := map[string]broker.Outcome{
		"ack_requeue_true": broker.Return, "reject_requeue_true": broker.Return,
		"ack_requeue_false": broker.Ack, "reject_requeue_false": broker.Reject,
	}[g.AckMode]
	if !known || g.Count < 1 {
		return nil, badRequest(`the body must be like {"count": 1, "ackmode": "ack_requeue_true", "encoding": "auto"}`)
	}
	ch, err := a.openChannel(r, channelUser(r))
	if err != nil {
		return nil, err
	}
	name := part(r, "name")
	messages, err := g.take(ch, name)
	if err = cmp.Or(err, web.Wanted(r.Context())); err == nil && outcome != broker.Return && len(messages) > 0 {
		keepOpen := context.AfterFunc(r.Context(), ch.Close)
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if !keepOpen() {
				panic(http.ErrAbortHandler)
			}
			defer ch.Close()
			if g.handOver(r.Context(), w, ch, messages) && (!ch.OwesPing() || web.AwaitReceipt(r)) {
				ch.DisposeOfAll(name, outcome)
			}
		}), nil
	}
	defer ch.Close()
	if err != nil {
		return nil, forHTTP(err)
	}
	for i := range messages {
		ch.ReviewFlag(&messages[i].Delivery)
	}
	return g.answer(messages), forHTTP(ch.SettleAll(name, outcome))
}

func (g GetRequest) take(ch *ask.Channel, queue string) (messages []shown, _ error) {
	for bytes := 0; len(messages) < min(g.Count, getMessagesMax) && bytes < getBytesMax; {
		d, err := ch.Get(queue)
		if d == nil || err != nil {
			return messages, err
		}
		d.Message = slices.Clone(d.Message) // Or it would keep the whole buffer in which it came.
		messages, bytes = append(messages, shown{*d, len(d.Message.Body())}), bytes+len(d.Message)
	}
	return messages, nil
}

// handOver reports whether the whole answer has been written to the socket. Only then may its messages be taken for good.
// It states its length, since the end of any other answer is written after its handler has returned.
func (g GetRequest) handOver(ctx context.Context, w http.ResponseWriter, ch *ask.Channel, messages []shown) bool {
	var length byteCount
	measure := bufio.NewWriter(&length)
	g.writeAll(measure, messages, func(*shown) {})
	_ = measure.Flush() // A byteCount cannot fail.
	w.Header().Set("Content-Length", strconv.Itoa(int(length)))
	web.Pieces(func(out *bufio.Writer) {
		g.writeAll(out, messages, func(m *shown) {
			if wasFirst := !m.Redelivered; ch.ReviewFlag(&m.Delivery) && wasFirst {
				_ = out.WriteByte(' ') // "true" is that much shorter than "false".
			}
			if web.Wanted(ctx) != nil { // A write would succeed although the client has hung up.
				panic(http.ErrAbortHandler)
			}
		})
	})(w, nil)
	return http.NewResponseController(w).Flush() == nil
}

type byteCount int

func (n *byteCount) Write(b []byte) (int, error) {
	*n += byteCount(len(b))
	return len(b), nil
}
