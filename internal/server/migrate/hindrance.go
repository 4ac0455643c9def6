package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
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
)

// liftLimit sets a policy that the mover does not copy, and that displaces no ordinary policy.
const liftLimit = "rabbitmqctl set_operator_policy -p VHOST " + ownName + ` '' '{"delivery-limit": -1}' --apply-to queues`

const errEvicts hindrance = "at the target it drops its oldest messages at a length limit, and RabbitMQ cannot be asked to refuse a moved message instead. " +
	"Give it the overflow reject-publish there until the move has ended, or give --allow-eviction if nobody publishes to it there"

const errMayGainTTL hindrance = "its TTL comes from a policy. The source keeps the messages that are older than that and does not show which they are, so the target would let them expire, into no queue that keeps them. " +
	"Give --allow-new-ttl if all of its messages may expire. If they must never expire, take the TTL out of the policy at both brokers until the queue has moved"

const errCannotJudgeTTL hindrance = "its TTL comes from a policy, so the target would let older messages expire, and a message's key or headers decide whether a queue then keeps it. " +
	"To look at them would cost delivery attempts. Lift the source's delivery limit, or give --allow-new-ttl if all of its messages may expire. " +
	"If they must never expire, take the TTL out of the policy at both brokers until the queue has moved"

// mayJudgeMessages reports whether the mover may refuse a message for its TTL or its form, which it sees only once it has taken it.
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
			"%s. A limit in an argument cannot be lifted: consume the queue at the source, or accept the risk with --allow-last-attempts", q.deliveryLimit, wayOut))
	case q.evicts && !j.AllowEviction:
		return errEvicts
	case q.mayConvert && !j.AllowConversion:
		return errMayConvert
	case j.mayGiveTTL(q) && !q.expiries.MayKeep(q.VHost, q.Name):
		return errMayGainTTL
	case j.mayGiveTTL(q) && !q.mayJudgeMessages() && !q.expiries.KeepsAll(q.VHost, q.Name):
		return errCannotJudgeTTL
	}
	return nil
}

// mayGiveTTL reports whether any of the queue's messages could get a TTL at the target that it lacks at the source, unnoticed and without consent.
func (j *Job) mayGiveTTL(q *queue) bool {
	return q.targetTTL < q.declaredTTL && !j.fromProduct.knowsMovers() && !j.AllowNewTTL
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

// setDeliveryLimit lets lost consumers use up half of a message's attempts.
func (q *queue) setDeliveryLimit(limit int64) {
	q.deliveryLimit, q.dropsReturns, q.isFragile = limit, limit == 0, limit < fewAttempts
	q.lossesMax = int(min(lossesMax, max(limit/2, 1)))
}

func (p product) evicts(l listed) bool { return !p.isDrover && l.room(p, false) != nil }

// rereadHindrances allows for the policies that have changed during the run.
func (j *Job) rereadHindrances(ctx context.Context, q *queue) {
	if q.countsDeliveries {
		if l, isKnown := reread(ctx, j.From, j.fromProduct, q); isKnown {
			q.setDeliveryLimit(j.fromProduct.deliveryLimit(l))
		}
	}
	if j.toProduct.isDrover {
		return
	}
	if l, isKnown := reread(ctx, j.To, j.toProduct, q); isKnown {
		q.evicts, q.room = j.toProduct.evicts(l), cmp.Or(q.room, l.room(j.toProduct, q.isFragile))
	}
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
