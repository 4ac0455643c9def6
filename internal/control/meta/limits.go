package meta

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/codec"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

// LimitKind is what a Limit counts. The names are RabbitMQ's, but for MaxStoredBytes.
// A limit keeps one tenant from using up what all share; that gain was not measured. None is set by default, because any figure would
// refuse some ordinary application. Set them, MaxStoredBytes above all, on every vhost or user that you do not trust. See
// journal/limits.md and journal/bugs/letters-fill-the-disks.md.
type LimitKind string

// The kinds of limit. Each counts over the whole cluster.
const (
	MaxConnections LimitKind = "max-connections"
	MaxChannels    LimitKind = "max-channels"
	MaxQueues      LimitKind = "max-queues"
	// MaxStoredBytes counts the messages in a vhost's queues, each queue's once however many copies it has.
	MaxStoredBytes LimitKind = "max-stored-bytes"
)

// Tenant is what a Limit applies to: a vhost or a user. Exactly one field is set.
type Tenant struct {
	VHost string `cbor:"1,keyasint,omitempty"`
	User  string `cbor:"2,keyasint,omitempty"`
}

func (t Tenant) String() string {
	if t.User != "" {
		return fmt.Sprintf("user %q", t.User)
	}
	return fmt.Sprintf("vhost %q", t.VHost)
}

// Compare orders tenants, the vhosts first.
func (t Tenant) Compare(u Tenant) int {
	return cmp.Or(cmp.Compare(t.User, u.User), cmp.Compare(t.VHost, u.VHost))
}

// Kinds returns the limits that the tenant can have.
func (t Tenant) Kinds() []LimitKind {
	if t.User != "" {
		return []LimitKind{MaxConnections, MaxChannels}
	}
	return []LimitKind{MaxConnections, MaxChannels, MaxQueues, MaxStoredBytes}
}

// Limit is an operator's bound on a tenant. As in RabbitMQ, a negative Value is no bound.
type Limit struct {
	Tenant Tenant
	Kind   LimitKind
	Value  int64
}

func compareLimits(a, b Limit) int {
	return cmp.Or(a.Tenant.Compare(b.Tenant), cmp.Compare(a.Kind, b.Kind))
}

// Usage is what a tenant has of the things that the metadata does not record.
type Usage struct {
	_                     struct{} `cbor:",toarray"`
	Tenant                Tenant
	Connections, Channels int64
	Stored                Stored
}

// MortalBytesMin is what a message that may be dead-lettered counts for, at least, when publishers are held to
// MaxStoredBytes. Each death adds a record to it, and there must be room for those once it has been confirmed.
const MortalBytesMin = 1 << 10

// Stored sums up the messages in a vhost's queues.
type Stored struct {
	Bytes int64
	// MortalQueues counts the queues that have a dead-letter exchange, and MortalBytes is their part of Bytes.
	MortalQueues, MortalBytes int64
	// ReservedBytes is how much more their messages count for than they take.
	ReservedBytes int64
	// MortalMessages counts their messages. LetterBytes is about how much of Bytes has died, and waits to leave its queue.
	// Both are zero before version.Fourth.
	MortalMessages, LetterBytes int64
}

// fields lists them as they are sent. The first thirdFields are all that version.Third knows.
func (s *Stored) fields() []*int64 {
	return []*int64{&s.Bytes, &s.MortalQueues, &s.MortalBytes, &s.ReservedBytes, &s.MortalMessages, &s.LetterBytes}
}

const thirdFields = 4

// Under leaves out what a cluster version does not know.
func (s Stored) Under(v version.Number) Stored {
	if v < version.Fourth {
		s.MortalMessages, s.LetterBytes = 0, 0
	}
	return s
}

// MarshalCBOR writes an array, which has the length of version.Third if that loses nothing.
func (s Stored) MarshalCBOR() ([]byte, error) {
	if s == s.Under(version.Third) {
		return cbor.Marshal(s.fields()[:thirdFields])
	}
	return cbor.Marshal(s.fields())
}

// UnmarshalCBOR reads an array of either length.
func (s *Stored) UnmarshalCBOR(data []byte) error {
	var values []int64
	*s = Stored{}
	err, fields := codec.Unmarshal(data, &values), s.fields()
	for i := range min(len(values), len(fields)) {
		*fields[i] = values[i]
	}
	return err
}

// Add counts one queue.
func (s *Stored) Add(settings queue.Settings, stats queue.Stats) {
	s.Bytes += stats.Bytes - stats.StrandedBytes
	messages := int64(stats.Ready + stats.Unacked + stats.Dead)
	if stats.Dead > 0 {
		s.LetterBytes += stats.Bytes - stats.Bytes/messages*(messages-int64(stats.Dead))
	}
	if settings.DeadLetter {
		s.MortalMessages += messages
		s.MortalQueues++
		s.MortalBytes += stats.Bytes
		s.ReservedBytes += max(messages*MortalBytesMin-stats.Bytes, 0)
	}
}

// Plus returns the sum of two, or with a sign of -1 their difference.
func (s Stored) Plus(o Stored, sign int64) Stored {
	return Stored{
		Bytes: s.Bytes + sign*o.Bytes, MortalQueues: s.MortalQueues + sign*o.MortalQueues,
		MortalBytes: s.MortalBytes + sign*o.MortalBytes, ReservedBytes: s.ReservedBytes + sign*o.ReservedBytes,
		MortalMessages: s.MortalMessages + sign*o.MortalMessages, LetterBytes: s.LetterBytes + sign*o.LetterBytes,
	}
}

// SetLimit adds or replaces a limit or, with Clear, removes it.
type SetLimit struct {
	Limit Limit
	Clear bool
	By    string
}

// QuarantineQueue is the queue of each vhost that takes the dead letters which cannot be
// passed on. It is declared when it is first needed, and no limit refuses it.
const QuarantineQueue = "amq.quarantine"

const (
	// These bound what the loop does in one turn: a deletion removes all bindings from and to a queue or an exchange.
	// Before version.Sixth a lease sends all from an exchange in one turn too, so those are fewer.
	bindingsPerExchangeMax    = 1_200_000
	earlierPerExchangeMax     = 250_000
	bindingsPerDestinationMax = 100_000

	// What the catalog takes in memory, roughly, beyond names and arguments.
	queueBytes     = 1 << 10
	copyBytes      = 11 << 10 // on the node that has the copy
	exchangeBytes  = 1 << 10
	bindingBytes   = 1 << 10
	topicWordBytes = 400
	// From version.Sixth on, these are for a queue of a kind that is kept flat, and is put on a shelf when it is idle. Its copy
	// then takes 1 KiB. It is charged more, for its messages. The copies that are awake have an account of their own.
	flatQueueBytes   = 256
	shelvedCopyBytes = 4 << 10

	// snapshotBytesMax bounds the catalog's part of a snapshot, whatever memory the nodes have.
	// Before version.Seventh a new voter gets the snapshot in one frame, which may be twice as large.
	snapshotBytesMax = 256 << 20
	// What a snapshot takes for a queue, and for anything else, beyond names and arguments.
	encodedQueueBytes = 384
	encodedItemBytes  = 96
	// The same in a packed snapshot, for a queue that shares nothing with any other, and for a binding.
	packedQueueBytes   = 128
	packedBindingBytes = 32

	// queuesMax is the size for which the metadata's leader is built, with some room to spare.
	queuesMax = 1_200_000
)

// weight is what some of the catalog takes in memory. A voter holds all of its
// records, and about its share of its queues' copies.
type weight struct {
	recordBytes, copies int64
	// Under version.Sixth the records take flatSavedBytes less, and shelvedCopies of the copies take shelvedCopyBytes.
	flatSavedBytes, shelvedCopies int64
	// encodedBytes is what it takes in entries, and in a snapshot that is not packed. One that is packed takes savedBytes less.
	encodedBytes, savedBytes int64
	// subjects counts the queues and exchanges, to which policies may apply.
	subjects int64
}

func encodedBytes(fixedBytes int64, args amqp.Table, names ...string) int64 {
	total := fixedBytes + args.EncodedBytesMax()
	for _, name := range names {
		total += int64(len(name))
	}
	return total
}

// bytes is what it takes on one of so many nodes.
func (w weight) bytes(nodes int, active version.Number) int64 {
	records, copies := w.recordBytes, w.copies*copyBytes
	if active >= version.Sixth {
		records, copies = records-w.flatSavedBytes, copies-w.shelvedCopies*(copyBytes-shelvedCopyBytes)
	}
	return records + copies/int64(max(nodes, 1))
}

// argumentsWeight counts large arguments several times, since snapshots, updates and lists copy them.
func argumentsWeight(args amqp.Table) int64 {
	const smallBytes, copies = 4 << 10, 4
	bytes := args.MemoryBytes()
	return bytes + (copies-1)*max(bytes-smallBytes, 0)
}

// weight counts each copy several times if it may have very many lines.
func (q *Queue) weight() weight {
	times := 1 + q.Settings.Order.EmptyLinesBytes()/copyBytes
	w := weight{
		recordBytes: queueBytes + int64(len(q.Name)+len(q.Declarer)) + argumentsWeight(q.Args), copies: times * int64(q.Copies),
		encodedBytes: encodedBytes(encodedQueueBytes, q.Args, q.VHost, q.Name, q.OperatorPolicy, q.Declarer) + q.displacedBytes(), subjects: 1,
		savedBytes: encodedQueueBytes - packedQueueBytes - deadLetterBytes(q.Args),
	}
	if q.isLongLived() && q.hasSmallArguments() {
		w.flatSavedBytes, w.shelvedCopies = queueBytes+argumentsWeight(q.Args)-flatQueueBytes-2*q.Args.EncodedBytesMax(), int64(q.Copies)
	}
	return w
}

// weightOfNames is what names of so many bytes add to the weights of queues.
func weightOfNames(bytes int64) weight { return weight{recordBytes: bytes, encodedBytes: bytes} }

// displacedBytes is the most that a displaced policy has added to a record. The vhost's imprints allow for only one policy.
func (q *Queue) displacedBytes() int64 {
	if q.Displaced == "" {
		return 0
	}
	return int64(len(q.Displaced) + len(q.Settings.DeadLetterExchange) + len(q.Settings.DeadLetterKey))
}

// deadLetterBytes is how much of a queue's arguments its settings repeat.
func deadLetterBytes(args amqp.Table) int64 {
	exchange, _ := args["x-dead-letter-exchange"].(string)
	key, _ := args["x-dead-letter-routing-key"].(string)
	return int64(len(exchange) + len(key))
}

// countArguments counts some queues in or out of those in its vhost that have some arguments. It returns how much more
// is now saved, since a packed snapshot has them once for all of those queues.
func (v *vhost) countArguments(args amqp.Table, count int) (savedBytes int64) {
	bytes := args.EncodedBytesMax()
	if len(args) == 0 || bytes > sharedBytesMax {
		return 0
	}
	key := string(must(args.MarshalBinary()))
	before := v.arguments[key]
	if v.arguments[key] = before + count; before+count == 0 {
		delete(v.arguments, key)
	}
	return bytes * int64(max(before+count-1, 0)-max(before-1, 0))
}

// weighsAs reports whether a later revision of a record is sure to have the same weight. A move changes none.
func (q *Queue) weighsAs(next *Queue) bool {
	return q.Name == next.Name && q.Copies == next.Copies && q.Match == next.Match && q.displacedBytes() == next.displacedBytes() &&
		q.Declarer == next.Declarer && q.isLongLived() == next.isLongLived() && q.Settings.Order == next.Settings.Order && identity(q.Args) == identity(next.Args)
}

// identity is the same for two tables only if they are one object.
func identity(t amqp.Table) uintptr { return reflect.ValueOf(t).Pointer() }

// IsSameTable reports whether two tables are one object, as equal ones that were decoded mostly are.
func IsSameTable(a, b amqp.Table) bool { return identity(a) == identity(b) }

func (e *Exchange) weight() weight {
	return weight{
		recordBytes:  exchangeBytes + int64(len(e.Name)) + argumentsWeight(e.Args),
		encodedBytes: encodedBytes(encodedItemBytes, e.Args, e.VHost, e.Name, e.Type), subjects: 1,
	}
}

func (b *Binding) weight(from *exchange) weight {
	return new(storedOf(b)).weight(from.bindings.source, from.isTopic())
}

func (x *exchange) isTopic() bool { return x.declaration().RoutingType() == "topic" }

// weight counts the metadata's record and a leaseholder's index, which may be on one node.
func (b *storedBinding) weight(source Name, isTopic bool) weight {
	return b.withNames(namelessWeight(source, b.arguments), isTopic)
}

// namelessWeight is what a binding weighs without its destination and its key.
func namelessWeight(source Name, arguments []byte) weight {
	args, name := must(decodeArguments(arguments)), int64(len(source.Name))
	encoded := encodedBytes(encodedItemBytes, args, source.VHost) + name
	return weight{recordBytes: bindingBytes + 2*name + 3*args.MemoryBytes(), encodedBytes: encoded, savedBytes: encoded - encodedBytes(packedBindingBytes, args)}
}

// withNames adds those two to a namelessWeight.
func (b *storedBinding) withNames(w weight, isTopic bool) weight {
	names := int64(len(b.destination) + len(b.key))
	w.recordBytes, w.encodedBytes = w.recordBytes+2*names, w.encodedBytes+names
	if isTopic {
		w.recordBytes += topicWordBytes * int64(bytes.Count(b.key, []byte(".")))
	}
	if !b.toExchange {
		w.savedBytes += int64(len(b.destination))
	}
	return w
}

// policyWeight allows for the longest name of a vhost, which a compiled policy does not have.
func policyWeight(p *policy.Compiled) weight {
	return weight{recordBytes: p.MemoryBytes(), encodedBytes: encodedBytes(encodedItemBytes+amqp.ShortStringMax, p.Definition, p.Name, p.Pattern)}
}

// weigh adds something to the catalog's weight, or with a sign of -1 takes it out.
func (t *VHostTable) weigh(v *vhost, w weight, sign int64) {
	w.encodedBytes += w.subjects * v.imprints.largest
	t.weight.add(w, sign)
	v.weight.add(w, sign)
}

func (total *weight) add(w weight, sign int64) {
	total.recordBytes += sign * w.recordBytes
	total.copies += sign * w.copies
	total.flatSavedBytes += sign * w.flatSavedBytes
	total.shelvedCopies += sign * w.shelvedCopies
	total.encodedBytes += sign * w.encodedBytes
	total.savedBytes += sign * w.savedBytes
	total.subjects += sign * w.subjects
}

// imprintBytes is the most that a policy's name and settings add to a record that it applies to.
func imprintBytes(p *policy.Compiled) int64 {
	bytes := len(p.Name)
	for _, value := range p.Definition {
		text, _ := value.(string)
		bytes += len(text)
	}
	return int64(bytes)
}

// imprints counts a vhost's policies by their imprintBytes. A change of policies can give any of them to any
// queue or exchange, and is not refused for each. So each of those weighs as if it had the largest.
type imprints struct {
	counts  map[int64]int
	largest int64
}

// weighPolicy is weigh for a policy.
func (t *VHostTable) weighPolicy(v *vhost, p *policy.Compiled, sign int) {
	t.weigh(v, policyWeight(p), int64(sign))
	im, bytes := &v.imprints, imprintBytes(p)
	before := im.largest
	if im.counts[bytes] += sign; im.counts[bytes] == 0 {
		delete(im.counts, bytes)
	}
	if im.largest = max(im.largest, bytes); im.counts[im.largest] == 0 {
		im.largest = slices.Max(append(slices.Collect(maps.Keys(im.counts)), 0))
	}
	t.weigh(v, weight{encodedBytes: v.weight.subjects * (im.largest - before)}, +1)
}

// snapshotWeight is what some of the catalog takes in a snapshot under the active version.
func (t *VHostTable) snapshotWeight(w weight) int64 {
	if t.step.upgrade.packs() {
		return w.encodedBytes - w.savedBytes
	}
	return w.encodedBytes
}

// checkRoom refuses to add to a catalog that has reached one of its bounds.
func (s *State) checkRoom(v *vhost, name string) *Error {
	return s.checkRoomFor(v, name, weight{}, weight{})
}

// checkRoomFor is checkRoom for a change that adds much at once, to this vhost and to others.
func (s *State) checkRoomFor(v *vhost, name string, added, others weight) *Error {
	total, own := s.VHosts.weight.encodedBytes, v.weight.encodedBytes
	fits := func(limit int64) bool {
		return s.VHosts.mayGrow(total+added.encodedBytes+others.encodedBytes, own+added.encodedBytes, limit)
	}
	if full := s.fullDisk; full.Node != 0 && !fits(full.CatalogBytesMax) {
		return s.Nodes.lowOnDisk(full)
	}
	if total, own = s.VHosts.snapshotWeight(s.VHosts.weight), s.VHosts.snapshotWeight(v.weight); !fits(snapshotBytesMax) {
		return Errorf(Precondition, "the cluster has no room for more queues, exchanges, bindings or policies: with their arguments they take %d MiB "+
			"of the metadata, %d MiB of it for vhost '%s'. Delete some (%w)", total>>20, own>>20, name, health.CatalogMemory)
	}
	return s.checkMemory(v, name, added.recordBytes, others.recordBytes)
}

// mayGrow decides whether a vhost may add to the catalog. Every vhost may while the total is under the limit.
//
// Beyond the limit there is a margin of a quarter. The more a vhost holds, the more of that margin it must leave
// free, so the largest is refused first, and none can use it up. Half of it is kept for those with less than an equal share.
func (t *VHostTable) mayGrow(total, own, limit int64) bool {
	const parts = 8 // Each half of the margin is one part of the limit.
	leftForAll, leftForSmall := limit+limit/parts-total, limit+2*limit/parts-total
	if t.step.isRestoring {
		return leftForSmall+t.step.allowance(limit) > 0
	}
	return own < parts*leftForAll || own < min(limit/int64(max(len(t.vhosts), 1)), leftForSmall)
}

// checkMemory applies the bound that came with the entry.
func (s *State) checkMemory(v *vhost, name string, addedBytes, othersBytes int64) *Error {
	limit := s.catalogBytesMax
	if limit == 0 || s.VHosts.weight.bytes(1, s.Upgrade.Active)+addedBytes+othersBytes < limit {
		return nil
	}
	nodes := 0
	for _, n := range s.Nodes.nodes {
		if n.IsFirst() && !n.Unwanted() {
			nodes++
		}
	}
	total, own := s.VHosts.weight.bytes(nodes, s.Upgrade.Active), v.weight.bytes(nodes, s.Upgrade.Active)
	if s.VHosts.mayGrow(total+addedBytes+othersBytes, own+addedBytes, limit) {
		return nil
	}
	return Errorf(Precondition, "the cluster has no memory for more queues, exchanges, bindings or policies: they take %d MiB on a node, "+
		"%d MiB of it for vhost '%s'. Delete some, or raise --memory-limit (%w)", total>>20, own>>20, name, health.CatalogMemory)
}

func (s *State) checkNewQueue(v *vhost, c DeclareQueue) *Error {
	if c.Name == QuarantineQueue {
		return nil
	}
	limit, bounded := s.Access().Limit(Tenant{VHost: c.VHost}, MaxQueues)
	if bounded && s.Queues.named(c.VHost, c.Name) == 0 && v.countedQueues(limit) >= limit {
		return Errorf(Precondition, "cannot declare queue '%s': queue limit in vhost '%s' (%d) is reached (%w)", c.Name, c.VHost, limit, health.MaxQueues)
	}
	if all := s.Queues.Len(); s.Upgrade.Active >= version.Third && !s.VHosts.mayGrow(int64(all), int64(v.queues.Len()), queuesMax) {
		return Errorf(Precondition, "cannot declare queue '%s': the cluster has %d queues, %d of them in vhost '%s', and is limited to %d. Delete some (%w)",
			c.Name, all, v.queues.Len(), c.VHost, queuesMax, health.CatalogMemory)
	}
	return s.checkRoom(v, c.VHost)
}

func (s *State) checkNewBinding(v *vhost, from *exchange, b *Binding) *Error {
	most := bindingsPerExchangeMax
	if s.Upgrade.Active < version.Sixth {
		most = earlierPerExchangeMax
	}
	switch {
	case from.bindings.Len() >= most:
		return Errorf(Precondition, "exchange '%s' in vhost '%s' has %d bindings already (%w)", b.Source, b.VHost, most, health.Bindings)
	case v.inbound.count(destination{b.Destination, b.ToExchange}) >= bindingsPerDestinationMax:
		return Errorf(Precondition, "%d bindings lead to '%s' in vhost '%s' already (%w)", bindingsPerDestinationMax, b.Destination, b.VHost, health.Bindings)
	}
	return s.checkRoom(v, b.VHost)
}
