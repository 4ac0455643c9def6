package routing

import (
	"cmp"
	"errors"
	"math/bits"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

// ConsistentHash is the type of exchange that sends each message along one of its bindings,
// chosen by a hash. A binding's key is its weight.
const ConsistentHash = "x-consistent-hash"

// These arguments of such an exchange say what is hashed in place of the routing key.
const (
	argHashHeader   = "hash-header"
	argHashProperty = "hash-property"
)

var hashProperties = map[string]func(*message) uint64{
	"correlation_id": hashProperty(amqp1.CorrelationIdentity),
	"message_id":     hashProperty(amqp1.MessageIdentity),
	"timestamp":      hashProperty(amqp1.TimeIdentity),
}

// CheckHashArgs refuses the arguments of a ConsistentHash exchange in RabbitMQ's words.
func CheckHashArgs(args amqp.Table) *amqp.Error {
	header, byHeader := args[argHashHeader]
	property, byProperty := args[argHashProperty]
	_, headerIsName := header.(string)
	name, _ := property.(string)
	switch {
	case byHeader && byProperty:
		return amqp.Errorf(amqp.PreconditionFailed, "hash-header and hash-property are mutually exclusive")
	case byHeader && !headerIsName:
		return amqp.Errorf(amqp.PreconditionFailed, "hash-header must be a string")
	case byProperty && hashProperties[name] == nil:
		return amqp.Errorf(amqp.PreconditionFailed, "Unsupported property: %v", property)
	}
	return nil
}

// Weight reads the key of a binding from a ConsistentHash exchange.
func Weight(key string) (uint64, *amqp.Error) {
	weight, err := strconv.ParseInt(key, 10, 64) // Out of range, it gives the nearest that fits.
	switch {
	case errors.Is(err, strconv.ErrSyntax):
		return 0, amqp.Errorf(amqp.PreconditionFailed, "The binding key must be an integer: '%s'", key)
	case weight < 1:
		return 0, amqp.Errorf(amqp.PreconditionFailed, "The binding key must be greater than 0")
	}
	return uint64(weight), nil
}

// rendezvous is weighted rendezvous hashing. For each message every binding draws a number from
// the message's hash and its target's name, and the best draw wins. The choice so depends only
// on the set of bindings, and a binding that comes or goes moves only the keys that it wins.
// Two bindings to one target draw the same number, and so the greater weight counts.
//
// Every node, of every version and on every processor, must choose alike. So the arithmetic
// uses only integers, and must never change: TestHashIsTheSameEverywhere pins it.
type rendezvous struct {
	fanout
	candidates []candidate // in the order of fanout.all
	hash       func(*message) uint64
	even       bool // the keys are not weights
}

type candidate struct{ seed, weight uint64 }

const (
	candidatesPerStep = 4
	logarithmSteps    = 3
)

func newRendezvous(args amqp.Table) *rendezvous {
	r := &rendezvous{fanout: fanout{positions: positions{}}}
	header, byHeader := args[argHashHeader].(string)
	name, _ := args[argHashProperty].(string)
	switch property := hashProperties[name]; {
	case byHeader:
		r.hash = func(m *message) uint64 { return hashField(m, header) }
	case property != nil:
		r.hash = property
	default:
		r.hash = hashKey
	}
	return r
}

func hashKey(m *message) uint64 { return xxhash.Sum64String(m.keys[0]) }

func hashProperty(identify func(amqp.Header) amqp1.Identity) func(*message) uint64 {
	return func(m *message) uint64 {
		m.spend(len(m.header) / bytesPerStep)
		return hashIdentity(m, identify(m.header))
	}
}

// hashIdentity hashes an encoding as a field without a name, so that the values of AMQP 0-9-1 have one hash under all versions.
func hashIdentity(m *message, id amqp1.Identity) uint64 {
	if !id.IsEncoding {
		return xxhash.Sum64(id.Bytes)
	}
	m.spend(2 * len(id.Bytes))
	return xxhash.Sum64(append([]byte{0}, id.Bytes...))
}

// hashField gives the same for a value however a client has chosen to encode it: a number
// of any width, and text as a string or as bytes. A missing header is like an empty one.
func hashField(m *message, name string) uint64 {
	m.spend(len(m.header) / bytesPerStep)
	return hashIdentity(m, amqp1.FieldIdentity(m.header, name))
}

func (r *rendezvous) Add(b Binding) {
	r.fanout.Add(b)
	if len(r.candidates) == len(r.all) {
		return
	}
	// A queue that is declared again has a new group, and should get its old keys.
	seed := xxhash.Sum64String(b.To.Name)
	if b.To.Group == 0 {
		seed = ^seed // An exchange may have the name of a queue.
	}
	weight := uint64(1)
	if !r.even {
		weight, _ = Weight(b.Key) // The metadata has checked it.
	}
	r.candidates = append(r.candidates, candidate{seed, weight})
}

func (r *rendezvous) Remove(b Binding) {
	i, present := r.positions[identify(b)]
	if !present {
		return
	}
	r.fanout.Remove(b) // It moves the last binding into the gap.
	last := len(r.all)
	r.candidates[i] = r.candidates[last]
	r.candidates = r.candidates[:last]
}

func (r *rendezvous) match(m *message, out []Target) []Target {
	if len(r.candidates) == 0 || !m.spend(targetSteps+len(r.candidates)/candidatesPerStep) {
		return out
	}
	// Unattended queues draw only if no other target is bound.
	first, passedOver := 0, m.unattended
	for first < len(r.all) && passedOver[r.all[first].to.Group] {
		first++
	}
	if first == len(r.all) {
		first, passedOver = 0, nil
	}
	hash := r.hash(m)
	winner, best := first, r.candidates[first].draw(hash)
	for i := first + 1; i < len(r.candidates); i++ {
		d := r.candidates[i].draw(hash)
		if d.number < best.number && d.weight <= best.weight {
			continue // This is the usual case, and needs no logarithm.
		}
		if passedOver[r.all[i].to.Group] {
			continue
		}
		if d.weight != best.weight && !m.spend(logarithmSteps) {
			return out
		}
		if order := d.compare(&best); order > 0 || order == 0 && r.all[i].to.compare(r.all[winner].to) < 0 {
			winner, best = i, d
		}
	}
	return append(out, r.all[winner].to)
}

// A draw is one binding's claim to one message.
type draw struct {
	number, weight uint64
	knownCost      uint64 // zero until it is needed
}

func (c candidate) draw(hash uint64) draw {
	// This is the finalizer of SplitMix64.
	n := hash + c.seed
	n = (n ^ n>>30) * 0xbf58476d1ce4e5b9
	n = (n ^ n>>27) * 0x94d049bb133111eb
	return draw{number: n ^ n>>31, weight: c.weight}
}

// compare is positive if d is the better draw: the one of less cost for its weight, or else of
// the greater number. Costs are distributed exponentially, so each binding wins in proportion to its weight.
func (d *draw) compare(other *draw) int {
	if d.weight == other.weight { // A greater number never costs more.
		return cmp.Compare(d.number, other.number)
	}
	ownHigh, ownLow := bits.Mul64(d.cost(), other.weight)
	otherHigh, otherLow := bits.Mul64(other.cost(), d.weight)
	return cmp.Or(cmp.Compare(otherHigh, ownHigh), cmp.Compare(otherLow, ownLow), cmp.Compare(d.number, other.number))
}

// cost is -log2(number / 2^64) with 30 bits after the point, rounded up. It is never zero.
func (d *draw) cost() uint64 {
	if d.knownCost != 0 {
		return d.knownCost
	}
	const fractionBits = 30
	zeros := bits.LeadingZeros64(d.number | 1)
	mantissa := (d.number | 1) << zeros >> 32 // from 1 to 2, with 31 bits after the point
	var fraction uint64
	for range fractionBits { // To square a number doubles its logarithm, which shows the next bit.
		mantissa = mantissa * mantissa >> 31
		carry := mantissa >> 32
		mantissa, fraction = mantissa>>carry, fraction<<1|carry
	}
	d.knownCost = uint64(zeros+1)<<fractionBits - fraction
	return d.knownCost
}
