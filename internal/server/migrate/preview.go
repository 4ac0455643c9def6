package migrate

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"regexp"
	"time"

	amqp10 "github.com/Azure/go-amqp"
)

// Only a reader of AMQP 1.0 sees whether RabbitMQ 4 would strip a message, and only one of AMQP 0-9-1 gets any other message whole.
// So the mover reads each window twice. A preview over AMQP 1.0 settles nothing, and the end of its link puts the window back in order.
// The consumer then takes as many as lose nothing. See journal/bugs/migrate-from-rabbitmq-strips-amqp-1-0.md.

// errUnseen ends a consumer at a message that has come forward since its preview, as by its priority.
var errUnseen = errors.New("the source delivers other messages over AMQP 0-9-1 than it has shown over AMQP 1.0. Run this again, or give --allow-conversion")

// errNoPreview ends the move of a queue, since each further try would crash a session at the source. failsToConvert matches RabbitMQ's words for that.
var (
	errNoPreview = errors.New("RabbitMQ cannot show one of its next messages over AMQP 1.0, as when a property is not UTF-8 or a header is a decimal. " +
		"So the mover cannot tell which came that way. Those " + conversionAdvice)
	failsToConvert = regexp.MustCompile(`Session error: (bad_return_value|function_clause)`)
)

// A preview has the messages at the head of a queue that lose nothing, by their bodies.
type preview struct {
	count  int
	bodies map[uint64][]previewed
	// shown also counts the messages from the first that would. endsWithRepeat says that the last had been delivered before.
	shown          int
	endsWithRepeat bool
}

// previewed is what a message's second delivery no longer shows.
type previewed struct {
	mayRepeat bool
	// ownCounters are those of the counters that its publisher has set.
	ownCounters map[string]any
}

var bodySeed = maphash.MakeSeed()

// digestOf is zero for an empty body.
func digestOf(parts ...[]byte) uint64 {
	var h maphash.Hash
	h.SetSeed(bodySeed)
	size := 0
	for _, part := range parts {
		n, _ := h.Write(part) // It never fails.
		size += n
	}
	if size == 0 {
		return 0
	}
	return h.Sum64()
}

// undo takes from a delivery what the preview has done to it, and reports whether that was the first. It may be called on nil.
// A quorum queue has given it a table for its counter. That stays, since applications whose library always sends one may count on it.
func (p *preview) undo(m *message, hasCounters bool) (wasFirst bool) {
	if p == nil {
		return false
	}
	digest := digestOf(m.Body)
	if isEncoded := string(m.Header.Raw().Type) == "amqp-1.0"; isEncoded && len(p.bodies[digest]) == 0 { // The preview saw no data.
		digest = 0
	}
	if m.isUnseen = len(p.bodies[digest]) == 0; m.isUnseen {
		return false
	}
	seen := p.bodies[digest][0]
	p.bodies[digest], m.mayRepeat = p.bodies[digest][1:], m.mayRepeat && seen.mayRepeat
	for _, name := range counters {
		if !hasCounters || seen.mayRepeat || !m.Header.HasField(name) {
			continue
		}
		if m.Header = m.Header.WithoutField(name); seen.ownCounters[name] != nil {
			m.Header = m.Header.WithField(name, seen.ownCounters[name])
		}
	}
	return !seen.mayRepeat
}

// losesFields reports whether a message has what its form in AMQP 0-9-1 lacks. None that came over that protocol has.
func losesFields(m *amqp10.Message) bool {
	p := m.Properties
	if p == nil {
		return len(m.Footer) > 0
	}
	return len(m.Footer) > 0 || p.Subject != nil || p.To != nil || p.GroupSequence != nil || p.ReplyToGroupID != nil || p.AbsoluteExpiryTime != nil
}

// add takes the next message that the source has shown.
func (p *preview) add(m *amqp10.Message) {
	p.shown, p.endsWithRepeat = p.shown+1, m.Header == nil || !m.Header.FirstAcquirer
	if p.count+1 < p.shown || losesFields(m) {
		return
	}
	digest, seen := digestOf(m.Data...), previewed{p.endsWithRepeat, map[string]any{}}
	for _, name := range counters {
		switch value := m.Annotations[name]; value.(type) {
		case int8, int16, int32, int64, string:
			seen.ownCounters[name] = value
		}
	}
	p.count, p.bodies[digest] = p.count+1, append(p.bodies[digest], seen)
}

// preview reads a window of a queue that has so many messages, and returns once the source has it back. It gives errConverts if the first would lose fields.
//
// A quorum queue puts what comes back behind whatever had come back before. So there it reads on to the end of those.
func (w *worker) preview(ctx context.Context, q *queue, window, messages int) (*preview, error) {
	p := &preview{bodies: map[uint64][]previewed{}}
	err := w.whileAttached(ctx, q, func(ctx context.Context, r *amqp10.Receiver) error {
		for {
			lacking, err := receiveSome(ctx, r, min(window, messages-p.shown), p.add)
			if err != nil || lacking > 0 || p.shown == messages || !p.endsWithRepeat || !q.countsDeliveries {
				return err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	if state, err := w.awaitRelease(ctx, q); err != nil || state.Consumers > 0 {
		return nil, errors.Join(errOtherConsumer, err)
	}
	if p.count == 0 && p.shown > 0 {
		return nil, errConverts
	}
	return p, nil
}

// probeWithoutCredit is probe where a message that it took could neither move nor go back to its place.
func (w *worker) probeWithoutCredit(ctx context.Context, q *queue) (empty bool, _ error) {
	err := w.whileAttached(ctx, q, func(context.Context, *amqp10.Receiver) error {
		state, err := w.inspect(ctx, q)
		if empty = isEmptyToItsConsumer(state); err == nil && state.Consumers == 0 {
			return errUncounted
		}
		return err
	})
	return empty, err
}

// whileAttached gives back whatever use has received. A release would put that at the back of a quorum queue.
func (w *worker) whileAttached(ctx context.Context, q *queue, use func(context.Context, *amqp10.Receiver) error) error {
	if w.previewer == nil || w.previewer.vhost != q.VHost {
		w.closePreviewer()
		w.previewer = newAttacher(w.from.broker, q.VHost)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patienceIn(beyondInterrupt(ctx)))
	defer cancel()
	err := w.previewer.attach(ctx, q, use)
	switch {
	case err == nil, errors.Is(err, errUncounted):
		return err
	case failsToConvert.MatchString(err.Error()):
		return errNoPreview
	}
	w.closePreviewer()
	q.lostSource = true
	q.consumerLostAt.Store(new(time.Now()))
	return fmt.Errorf("it cannot be read over AMQP 1.0, which only --allow-conversion does without: %w", err)
}

func (w *worker) closePreviewer() {
	if w.previewer != nil {
		w.previewer.close()
	}
}

// receiveSome returns how many of those messages the queue did not have, as when they have expired. None is on its way then.
func receiveSome(ctx context.Context, r *amqp10.Receiver, count int, show func(*amqp10.Message)) (lacking int, _ error) {
	if err := r.IssueCredit(uint32(count)); err != nil {
		return count, err
	}
	soon, stop := context.WithTimeout(ctx, idleAfter)
	defer stop()
	for ; count > 0; count-- {
		m, err := r.Receive(soon, nil)
		if err != nil && soon.Err() != nil {
			break
		} else if err != nil {
			return count, err
		}
		show(m)
	}
	if count == 0 {
		return 0, nil
	}
	err := r.DrainCredit(ctx, nil)
	for m := r.Prefetched(); m != nil; m = r.Prefetched() {
		show(m)
		count--
	}
	return count, err
}
