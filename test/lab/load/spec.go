// Package load drives any AMQP 0-9-1 broker with rabbitmq/amqp091-go and a few frames of its own (frames.go), and
// records every publish and delivery for package history to judge. Its own client (frames10.go) does the same over AMQP 1.0.
//
// An [Engine] is used in this order: Declare, Connect, Probe, Fill, Run, Finish,
// and then Histories. Half of its connections publish and half consume. Each
// moves to another node when it is closed, and nothing is ever sent twice.
//
// Open-loop publishes have an intended time drawn from a Poisson process, and
// wait in the client if they must, so a stalled broker cannot hide its stall by
// slowing the generator down. The record costs 40 bytes a message.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Spec describes a workload. With several shards, its figures are for all together.
type Spec struct {
	Queues      int           `yaml:"queues"`
	Prefix      string        `yaml:"prefix"`
	Rate        float64       `yaml:"rate"`   // open loop, messages a second, probes not counted
	Window      int           `yaml:"window"` // closed loop instead: unconfirmed messages per publishing connection
	Zipf        float64       `yaml:"zipf"`   // skew of the open loop; 0 is even
	Size        Bytes         `yaml:"size"`
	LargeSize   Bytes         `yaml:"large_size"`
	LargeOneIn  int           `yaml:"large_one_in"`
	ProbeEvery  time.Duration `yaml:"probe_every"` // every queue gets one more message this often
	Connections int           `yaml:"connections"`
	Publishers  int           `yaml:"publishers"` // connections that publish to each queue
	Consumers   int           `yaml:"consumers"`  // of each queue
	Prefetch    int           `yaml:"prefetch"`
	Heartbeat   time.Duration `yaml:"heartbeat"`
	Backlog     Backlog       `yaml:"backlog"`
	// Protocol is what publishers and consumers speak: "amqp091", which is the default, "amqp10", or "both" in turn. Declares always use 0-9-1.
	Protocol string `yaml:"protocol"`
	// Varied gives one queue in eight competing consumers, one a consumer that
	// requeues, one both, and one a basic.get poller.
	Varied bool `yaml:"varied"`
	// Mixed declares queues in turn as quorum, untyped and classic, where all are quorum queues otherwise.
	// Half of those that Varied gives competing consumers then have a single active one.
	Mixed bool `yaml:"mixed"`
	// Fanouts adds this many fanout exchanges, each with two queues of its own.
	Fanouts int `yaml:"fanouts"`
	// BoundTo, unless it is zero, gives every queue a binding from one of this many direct exchanges. Only Burst uses those.
	BoundTo int `yaml:"bound_to"`
	// Imported has a scenario create its queues by an import of definitions, and not by declares.
	Imported bool `yaml:"imported"`
	// Unused adds this many queues that are declared and bound like the others, but have no publisher and no consumer.
	Unused int `yaml:"unused_queues"`
	// Busy, unless it is zero, gives the whole rate to this many queues: the first that have no fixed backlog. The rest are only probed.
	Busy int `yaml:"busy_queues"`
	// Quiet gives the last so many queues connections of their own, and quietRate messages a second each.
	// Only their confirms are in the timelines, which then show what quiet clients feel of the others' load.
	Quiet int `yaml:"quiet_queues"`
	// Delays adds this many queues whose messages first wait in a delay queue:
	// one with a TTL, which dead-letters to them.
	Delays int `yaml:"delays"`
	// IDs, unless it is zero, gives each queue de-duplication with this size. Some messages are then sent twice.
	IDs int `yaml:"ids"`
	// Keys, unless it is zero, has each queue order its messages by so many keys. KeyZipf is their skew, and KeyPrefetch the queues' x-group-prefetch.
	KeyPrefetch int     `yaml:"key_prefetch"`
	Keys        int     `yaml:"keys"`
	KeyZipf     float64 `yaml:"key_zipf"`
	// Consumers requeue one delivery in FailOneIn, unless that is zero. The queues pause it for Retry.
	FailOneIn int           `yaml:"fail_one_in"`
	Retry     time.Duration `yaml:"retry"`
	// AllowOvertaking excuses a broker that lets a reconnected consumer pass its
	// own unacknowledged messages. AMQP allows that; Drover promises not to.
	AllowOvertaking bool   `yaml:"allow_overtaking"`
	Seed            uint64 `yaml:"seed"`
	Shard           int    `yaml:"-"`
	Shards          int    `yaml:"-"`
}

// Backlog is what some queues hold before the load starts. They are written to
// like the others, but have no consumer until Finish.
type Backlog struct {
	Bytes   Bytes `yaml:"bytes"`
	Queues  int   `yaml:"queues"`
	Largest Bytes `yaml:"largest"` // the first queue's part; the nth of the others gets a share of 1/(n+10)
	// Fixed keeps an open-loop load from writing to them, so that they do not grow.
	Fixed bool `yaml:"fixed"`
	// Rate, in bytes a second, fills all of them at once. Without it they are filled as fast as they confirm.
	Rate Bytes `yaml:"rate"`
	Size Bytes `yaml:"size"` // of their bodies, if that differs from the others'
	Even bool  `yaml:"even"` // gives each the same share
	// Flow, in bytes a second, passes through them while the load runs, and leaves their depth as it is.
	Flow Bytes `yaml:"flow"`
	// Untimed leaves their confirms out of the timelines, which then show what the other queues feel.
	Untimed bool `yaml:"untimed"`
}

func (s Spec) backlogSize() Bytes { return cmp.Or(s.Backlog.Size, s.Size) }

// DefaultSpec is the workload that scenario files and flags amend.
func DefaultSpec() Spec {
	return Spec{
		Queues: 100, Prefix: "lab", Rate: 1000, Zipf: 1.1, Size: 1024, ProbeEvery: 10 * time.Second,
		Connections: 24, Publishers: 1, Consumers: 1, Prefetch: 256, Heartbeat: 10 * time.Second,
		Seed: 1, Shards: 1,
	}
}

// Validate says what is wrong with the spec, if anything.
func (s Spec) Validate() error {
	switch {
	case s.Shards < 1 || s.Shard < 0 || s.Shard >= s.Shards:
		return errors.New("a shard is I/N with 0 <= I < N")
	case !slices.Contains([]string{"", "amqp091", "amqp10", "both"}, s.Protocol):
		return errors.New("the protocol is amqp091, amqp10 or both")
	case s.Queues < s.Shards:
		return errors.New("every shard needs a queue")
	case s.Unused < 0 || s.Busy < 0 || s.Busy > s.Queues-s.Backlog.Queues:
		return errors.New("unused_queues must not be negative, and busy_queues must be between 0 and the number of queues without a backlog")
	case s.Quiet < 0 || s.Quiet >= s.Queues || s.Quiet > 0 && (s.Window > 0 || s.Rate <= quietRate*float64(s.Quiet)):
		return fmt.Errorf("quiet_queues must be fewer than the queues, and needs a rate of over %d for each", quietRate)
	case s.Publishers < 1 || s.Consumers < 1 || s.Prefetch < 1 || s.Prefetch > math.MaxUint16:
		return errors.New("publishers and consumers must be positive, and prefetch from 1 to 65535")
	case min(s.Size, s.backlogSize()) < headerBytes || s.LargeOneIn > 0 && s.LargeSize < headerBytes:
		return fmt.Errorf("a body needs at least %d bytes", headerBytes)
	case s.Backlog.Bytes > 0 && (s.Backlog.Queues < 1 || s.Backlog.Queues > s.Queues || s.Backlog.Largest > s.Backlog.Bytes):
		return errors.New("a backlog needs between one queue and all of them, and its largest part must fit in it")
	}
	return nil
}

// speaks10 reports whether the nth publisher and the nth consumer use AMQP 1.0.
func (s Spec) speaks10(n int) bool { return s.Protocol == "amqp10" || s.Protocol == "both" && n%2 == 0 }

// QueueName names the queue of the given rank; rank 0 is the busiest.
func (s Spec) QueueName(rank int) string { return fmt.Sprintf("%s-%06d", s.Prefix, rank) }

// ownUnused counts this shard's unused queues.
func (s Spec) ownUnused() int { return (s.Unused + s.Shards - 1 - s.Shard) / s.Shards }

// weights returns the open loop's relative rates, by rank.
func (s Spec) weights(backlog map[int]int) []float64 {
	weights, busy := make([]float64, s.Queues+s.Fanouts+s.Delays), 0
	for rank := range weights {
		if s.Busy == 0 || busy < s.Busy && (backlog[rank] == 0 || !s.Backlog.Fixed) {
			busy++
			weights[rank] = math.Pow(float64(busy), -s.Zipf)
		}
	}
	var loud float64
	for _, w := range weights {
		loud += w
	}
	for rank := s.Queues - s.Quiet; rank < s.Queues; rank++ {
		weights[rank] = loud * quietRate / s.Rate
	}
	return weights
}

// quietRate is about how many messages a second a quiet queue gets.
const quietRate = 5

func (s Spec) isQuiet(rank int) bool { return rank >= s.Queues-s.Quiet && rank < s.Queues }

// directExchange names the exchange from which BoundTo binds the queue of the given rank.
func (s Spec) directExchange(rank int) string {
	return fmt.Sprintf("%s-direct-%d", s.Prefix, rank%s.BoundTo)
}

// BacklogRank is the rank of the nth queue with a backlog. The first and
// largest is the tenth busiest, so that it is being written while it moves.
func (s Spec) BacklogRank(n int) int {
	return (9 + n*(s.Queues/max(1, s.Backlog.Queues))) % s.Queues
}

// backlogMessages returns the number of messages to fill, by rank.
func (s Spec) backlogMessages() map[int]int {
	b, counts := s.Backlog, map[int]int{}
	if b.Bytes == 0 {
		return counts
	}
	first, size := 0, s.backlogSize()
	divisor := func(n int) float64 {
		if b.Even {
			return 1
		}
		return float64(n + 10)
	}
	if b.Largest > 0 {
		counts[s.BacklogRank(0)], first = int(b.Largest/size), 1
	}
	var shares float64
	for n := first; n < b.Queues; n++ {
		shares += 1 / divisor(n)
	}
	for n := first; n < b.Queues; n++ {
		counts[s.BacklogRank(n)] = int(math.Round(float64((b.Bytes-b.Largest)/size) / divisor(n) / shares))
	}
	return counts
}

// Bytes is a size, written as 1024, 1KiB or 6GB.
type Bytes int64

// UnmarshalText parses a size.
func (b *Bytes) UnmarshalText(text []byte) error {
	units := map[string]float64{"": 1, "B": 1, "KB": 1e3, "MB": 1e6, "GB": 1e9, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}
	digits := strings.TrimRight(string(text), "KMGiB")
	n, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	unit, ok := units[string(text[len(digits):])]
	if err != nil || !ok || n < 0 {
		return fmt.Errorf("%q is not a size such as 1KiB or 6GB", text)
	}
	*b = Bytes(n * unit)
	return nil
}
