package rabbit

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// A flow is what a queue, a vhost or the cluster holds, and how fast that changes.
type flow struct {
	// Both are left out unless every queue's are known, as RabbitMQ does.
	*Lengths
	Stats *messageStats `json:"message_stats,omitempty"`
}

// Lengths count messages.
type Lengths struct {
	Messages        int  `json:"messages"`
	Ready           int  `json:"messages_ready"`
	Unacked         int  `json:"messages_unacknowledged"`
	Dead            int  `json:"messages_dlx"` // not among Messages
	MessagesDetails rate `json:"messages_details"`
	ReadyDetails    rate `json:"messages_ready_details"`
	UnackedDetails  rate `json:"messages_unacknowledged_details"`
}

type messageStats struct {
	Publish           uint64 `json:"publish"`
	PublishDetails    rate   `json:"publish_details"`
	DeliverGet        uint64 `json:"deliver_get"`
	DeliverGetDetails rate   `json:"deliver_get_details"`
	*Tally
	*Routing // not for a queue
}

// Tally is what queues count of their deliveries.
type Tally struct {
	Ack              uint64 `json:"ack"`
	AckDetails       rate   `json:"ack_details"`
	Redeliver        uint64 `json:"redeliver"`
	RedeliverDetails rate   `json:"redeliver_details"`
}

type rate struct {
	Rate float64 `json:"rate"`
	// The rest is there only if samples were asked for. They are newest first.
	Samples     []sample `json:"samples,omitempty"`
	Average     *float64 `json:"avg,omitempty"`
	AverageRate *float64 `json:"avg_rate,omitempty"`
}

// A sample also has the rate that was shown with it, which RabbitMQ's lack.
type sample struct {
	Value      int64   `json:"sample"`
	UnixMillis int64   `json:"timestamp"`
	Rate       float64 `json:"rate"`
}

// A reading is the figures of a queue, a vhost or the cluster at one time.
type reading struct {
	at time.Time
	meta.Sum
}

func sumOf(q meta.QueueStatus) meta.Sum { return meta.RankOf(q).Sum() }

// newFlow takes the readings, if any, that are to be the samples of lengths and of rates.
func newFlow(now meta.Sum, ofLengths, ofRates []reading) flow {
	if now.Partial {
		return flow{}
	}
	s := now.Stats
	return flow{
		&Lengths{
			s.Ready + s.Unacked, s.Ready, s.Unacked, s.Dead,
			newRate(now, ofLengths, func(s meta.Sum) (int64, float64) { return int64(s.Stats.Ready + s.Stats.Unacked), s.TallyRates.Growth }),
			newRate(now, ofLengths, func(s meta.Sum) (int64, float64) { return int64(s.Stats.Ready), s.TallyRates.Growth }),
			newRate(now, ofLengths, func(s meta.Sum) (int64, float64) { return int64(s.Stats.Unacked), 0 }),
		},
		&messageStats{
			s.Published, newRate(now, ofRates, func(s meta.Sum) (int64, float64) { return int64(s.Stats.Published), s.PublishRate }),
			s.Delivered, newRate(now, ofRates, func(s meta.Sum) (int64, float64) { return int64(s.Stats.Delivered), s.DeliverRate }),
			&Tally{
				s.Extra.Acks, newRate(now, ofRates, func(s meta.Sum) (int64, float64) { return int64(s.Stats.Extra.Acks), s.TallyRates.Ack }),
				s.Extra.Redeliveries, newRate(now, ofRates, func(s meta.Sum) (int64, float64) { return int64(s.Stats.Extra.Redeliveries), s.TallyRates.Redeliver }),
			},
			nil,
		},
	}
}

func newRate(now meta.Sum, readings []reading, measure func(meta.Sum) (value int64, rate float64)) (r rate) {
	_, r.Rate = measure(now)
	if len(readings) == 0 {
		return r
	}
	r.Average, r.AverageRate = new(0.0), new(0.0)
	for _, then := range readings {
		value, rate := measure(then.Sum)
		r.Samples = append(r.Samples, sample{value, then.at.UnixMilli(), rate})
		*r.Average += float64(value) / float64(len(readings))
	}
	if newest, oldest := r.Samples[0], r.Samples[len(r.Samples)-1]; newest.UnixMillis > oldest.UnixMillis {
		*r.AverageRate = 1000 * float64(newest.Value-oldest.Value) / float64(newest.UnixMillis-oldest.UnixMillis)
	}
	return r
}

// sampled returns the traffic of one subject, with the samples that the request asks for.
// The subject is any value that names that queue, or that set of vhosts, and nothing else.
func (a *API) sampled(r *http.Request, subject any, now meta.Sum) (flow, error) {
	ofLengths, lengthsErr := readWindow(r, "lengths")
	ofRates, ratesErr := readWindow(r, "msg_rates")
	if err := cmp.Or(lengthsErr, ratesErr); err != nil || now.Partial || ofLengths.age == 0 && ofRates.age == 0 {
		return newFlow(now, nil, nil), err
	}
	readings := a.history.add(subject, reading{time.Now(), now})
	return newFlow(now, ofLengths.pick(readings), ofRates.pick(readings)), nil
}

// sampledOnce is sampled for the items of a list, which are too many to keep histories of.
// If samples are asked for, each item has one, which is of the present.
func (a *API) sampledOnce(r *http.Request) (func(meta.Sum) flow, error) {
	ofLengths, lengthsErr := readWindow(r, "lengths")
	ofRates, ratesErr := readWindow(r, "msg_rates")
	at := time.Now()
	return func(now meta.Sum) flow {
		readings := []reading{{at, now}}
		return newFlow(now, ofLengths.pick(readings), ofRates.pick(readings))
	}, cmp.Or(lengthsErr, ratesErr)
}

// A window is how far back a request wants samples, and how far apart. The zero value wants none.
type window struct{ age, step time.Duration }

func readWindow(r *http.Request, prefix string) (window, error) {
	age, ageErr := web.Count(r, prefix+"_age", 0)
	step, stepErr := web.Count(r, prefix+"_incr", 0)
	if (age == 0) != (step == 0) {
		return window{}, badRequest("Invalid range parameters: age %d, incr %d", age, step)
	}
	return window{time.Duration(age) * time.Second, time.Duration(step) * time.Second}, cmp.Or(ageErr, stepErr)
}

// pick takes readings oldest first. It returns the last of each step of the clock, newest first.
func (w window) pick(readings []reading) (picked []reading) {
	for _, then := range slices.Backward(readings) {
		if w.age == 0 || readings[len(readings)-1].at.Sub(then.at) > w.age {
			break
		}
		if len(picked) == 0 || !then.at.Truncate(w.step).Equal(picked[len(picked)-1].at.Truncate(w.step)) {
			picked = append(picked, then)
		}
	}
	return picked
}

// A history takes 20 MB at most.
const (
	historySubjectsMax = 256
	historyAge         = time.Hour
	historyStep        = 5 * time.Second
)

// A history is the readings that this node has answered requests for samples with. Nothing else
// takes readings, so they cost nothing while nobody looks, and there are none from such times.
type history struct {
	mu        sync.Mutex
	bySubject *simplelru.LRU[any, []reading]
}

// add returns all the subject's readings, oldest first.
func (h *history) add(subject any, now reading) []reading {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.bySubject == nil {
		h.bySubject, _ = simplelru.NewLRU[any, []reading](historySubjectsMax, nil) // Only a size of zero fails.
	}
	earlier, _ := h.bySubject.Get(subject)
	kept := window{historyAge, historyStep}.pick(append(slices.Clip(earlier), now))
	slices.Reverse(kept)
	h.bySubject.Add(subject, kept)
	return kept
}

// sums adds up the queues of each vhost that the user may see: of one, or with "" of all.
func (a *API) sums(r *http.Request, vhost string) (map[string]meta.Sum, error) {
	list, err := a.Queues(r, meta.QueueQuery{VHost: vhost, Sums: true, Limit: 1})
	if err != nil {
		return nil, err
	}
	return list.Sums, nil
}
