package migrate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// A hindrance is a reason to take no message from a queue. It fails the queue only once that has messages.
// See journal/migrate-does-no-harm.md.
type hindrance string

func (h hindrance) Error() string { return string(h) }

func isHindrance(err error) bool {
	_, is := errors.AsType[hindrance](err)
	return is
}

const (
	// fewAttempts is the delivery limit below which the mover takes no message that it may have to give back.
	fewAttempts = 3
	// usualDeliveryLimit is that of RabbitMQ 4's quorum queues.
	usualDeliveryLimit = 20
	// rereadPatience bounds the wait for one queue's settings.
	rereadPatience = 2 * time.Second
	// lookEvery is how often those are read during its move to RabbitMQ.
	lookEvery = time.Second
)

// liftLimit sets a policy that the mover does not copy, and that displaces no ordinary policy.
const liftLimit = "rabbitmqctl set_operator_policy -p VHOST " + ownName + ` '' '{"delivery-limit": -1}' --apply-to queues`

// drops are the settings by which a queue of RabbitMQ could drop a moved message. The mover does not ask whether it would.
// Drover has none, since its quarantine gets such a message. See journal/tools-mark-what-they-bring.md.
type drops struct {
	// expires stands for a TTL or an expiry. The next two stand for a limit on messages and on bytes that does not refuse.
	expires, evicts, evictsByBytes bool
	// losesLetters says that it lacks the dead-letter route that it has at the source.
	losesLetters bool
}

const (
	errExpires hindrance = "at RabbitMQ it has a TTL or an expiry, which could drop moved messages. " +
		"Take that off until the queue has moved and been consumed, or give --allow-new-ttl if they may expire"
	errEvicts hindrance = "at RabbitMQ it drops its oldest messages at a length limit. " +
		"Give it the overflow reject-publish there until the move has ended, " +
		"or give --allow-eviction if that limit is a max-length and nobody publishes to it there"
	errLosesLetters hindrance = "at RabbitMQ its dead letters would reach no queue, as when a policy has a key that its type lacks there. " +
		"Give it its dead-letter route at RabbitMQ"
)

// note reads a queue of RabbitMQ, whose quorum queues lack reject-publish-dlx.
func (d *drops) note(l listed) {
	refuses := l.hasOnlyOverflow("reject-publish") || l.Type != "quorum" && l.hasOnlyOverflow("reject-publish", "reject-publish-dlx")
	d.expires = l.has("message-ttl") || l.has("expires")
	d.evicts, d.evictsByBytes = !refuses && least(l.values("max-length")) != unlimited, !refuses && least(l.values("max-length-bytes")) != unlimited
}

// mayJudgeMessages reports whether the mover may refuse a message for its form, which it sees only once it has taken it.
// If that costs an attempt, hindranceOf must be sure of the whole queue.
func (q *queue) mayJudgeMessages() bool { return q.deliveryLimit == unlimited }

// hindranceOf returns nil if the mover can do the queue no harm, or the operator has accepted the risk.
func (j *Job) hindranceOf(q *queue) error {
	switch {
	case q.deliveryLimit != unlimited && !j.AllowLastAttempts:
		wayOut := "Lift RabbitMQ's default with `" + liftLimit + "`, and set a policy's limit to -1"
		if j.fromProduct.isDrover {
			wayOut = "Upgrade the source and finalize that, or lift the limit there"
		}
		return hindrance(fmt.Sprintf("the source counts the mover's deliveries against a delivery limit of %d, so a failure of the mover could drop or dead-letter messages. "+
			"%s. A limit in an argument cannot be lifted: consume the queue at the source, or give it a dead-letter queue there, and this command --allow-last-attempts", q.deliveryLimit, wayOut))
	case q.deliveryLimit != unlimited && !q.isCaught:
		return errUncaught
	case q.drops.losesLetters:
		return errLosesLetters
	case q.drops.evictsByBytes, q.drops.evicts && !j.AllowEviction:
		return errEvicts
	case q.drops.expires && !j.AllowNewTTL:
		return errExpires
	case q.mayConvert && !j.AllowConversion:
		return errMayConvert
	}
	return nil
}

// absence says what to do about a queue that the target lacks.
func absence(q *queue) hindrance {
	switch {
	case q.Name == rabbit.QuarantineQueue:
		return "only Drover makes this queue. Empty it at the source first, with `drover quarantine move-back` or a consumer"
	case strings.HasPrefix(q.Name, "amq."):
		return "the source has named this queue, and no other broker lets a client declare that name. Consume it at the source, or give it to --skip"
	}
	return "the target lacks the queue"
}

// deliveryLimit returns the lowest against which the broker may count the mover's deliveries from a queue, or unlimited.
func (p product) deliveryLimit(l listed) int64 {
	switch {
	case p.knowsMovers(), !p.isDrover && l.Type == "classic":
		return unlimited
	case p.atLeast(4, 0) && l.DeliveryLimit == nil && !l.has("delivery-limit"): // Some releases list it only with statistics.
		return usualDeliveryLimit
	}
	return least(append(l.values("delivery-limit"), l.DeliveryLimit))
}

// noteDeliveryLimit lets lost consumers use up half of a message's attempts.
func (j *Job) noteDeliveryLimit(q *queue, l listed) {
	limit := j.fromProduct.deliveryLimit(l)
	q.isCaught = j.catchers.catch(l)
	q.deliveryLimit, q.dropsReturns, q.isFragile = limit, limit == 0, limit < fewAttempts
	q.lossesMax = int(min(lossesMax, max(limit/2, 1)))
}

// rereadHindrances allows for the policies that have changed during the run.
func (j *Job) rereadHindrances(ctx context.Context, q *queue) {
	if q.countsDeliveries {
		if l, isKnown := reread(ctx, j.From, j.fromProduct, q); isKnown {
			j.noteDeliveryLimit(q, l)
		}
	}
	if j.toProduct.isDrover {
		return
	}
	if l, isKnown := reread(ctx, j.To, j.toProduct, q); isKnown {
		q.drops.note(l)
		q.room = l.room(q.isFragile)
	}
}

// errTightened is no hindrance, so that no later turn hides it.
var errTightened = errors.New("at RabbitMQ it was given a TTL, an expiry or a length limit during its move, which may have dropped moved messages. " +
	"Compare what was moved with what it has, and take that setting off before you run this again")

// watchTarget follows each batch. It sets isTightened once RabbitMQ's queue could drop what it could not when the move began.
func (s *sender) watchTarget(ctx context.Context) {
	j, began := s.job, time.Now()
	if j.toProduct.isDrover || s.isTightened || began.Before(s.lookAt) {
		return
	}
	s.isTightened = j.isTightened(ctx, s.queue)
	s.lookAt = time.Now().Add(max(lookEvery, compareRest*time.Since(began)))
}

func (j *Job) isTightened(ctx context.Context, q *queue) bool {
	l, isKnown := reread(ctx, j.To, j.toProduct, q)
	if !isKnown {
		return false
	}
	var now drops
	now.note(l)
	isCounted := q.room != nil && q.room.messagesMax <= least(l.values("max-length"))
	return now.evictsByBytes || now.evicts && !(j.AllowEviction && isCounted) || now.expires && !j.AllowNewTTL
}

// lookLast precedes the end of a run. A setting that came after a queue's last batch drops as much as one that came before.
func (j *Job) lookLast(ctx context.Context) error {
	filled := slices.DeleteFunc(j.chosen(), func(q *queue) bool { return q.Moved == 0 || j.toProduct.isDrover })
	return j.each(ctx, filled, func(ctx context.Context, _ *worker, q *queue) error {
		if j.isTightened(ctx, q) {
			return errTightened
		}
		return nil
	})
}

// reread returns a queue's settings, unless the API's node is down or does not know the policy.
func reread(ctx context.Context, b Broker, p product, q *queue) (l listed, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, rereadPatience)
	defer cancel()
	path := q.apiPath()
	if p.listsSettingsAlone() {
		path += "?disable_stats=true"
	}
	err := b.API(ctx, http.MethodGet, path, nil, &l)
	return l, err == nil && (p.isDrover || !lacksPolicy(l))
}
