package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// unpacker reverses packer. It fails its Reader if the input is malformed.
// Members of placement groups go straight into their slots: each part that they share is decoded once.
type unpacker struct {
	*wire.Reader
	records *Records
	lastID  ident.Group

	nodes     []ident.Node
	groups    []ident.Group
	arguments []*arguments
	profiles  []*Queue

	sharedProfiles map[profileParts]*sharedProfile
	profileList    []*sharedProfile
	// sharedPlacings is by the bytes that were read. The next placing is most likely as long as the last.
	sharedPlacings   map[string]*sharedPlacing
	placingList      []*sharedPlacing
	lastPlacingBytes int
	lastProfile      profileParts
	lastShared       *sharedProfile

	// members are all that have been read, in order.
	members []unpackedMember

	// These are for terse lists. The last name and key are in buffers of their own.
	isTerse           bool
	numberedPlacings  []*sharedPlacing
	lastName, lastKey []byte
}

type profileParts struct {
	profile   *Queue
	arguments *arguments
}

type arguments struct {
	table   amqp.Table
	encoded []byte
}

// sharedProfile is a profile with its arguments. It counts the members that have it, and the bytes of their names.
type sharedProfile struct {
	Queue
	pooled
	nameBytes int64
	isPlain   bool
	vhost     *vhost // for Restore
}

type sharedPlacing struct {
	pooled
	placing
}

// pooled is zero until a member has the part.
type pooled struct {
	key     poolKey
	number  uint32 // in its list
	members int
}

// unpackedMember has the numbers of its parts, and no pointers.
type unpackedMember struct {
	id               ident.Group
	profile, placing uint32
}

// hashOf returns what a member adds to its group's checksum.
func (u *unpacker) hashOf(m unpackedMember) uint64 {
	p := u.placingList[m.placing]
	return memberHash(m.id, p.revision-p.shared.Revision, p.generation-p.shared.Generation, &u.profileList[m.profile].Queue)
}

func newUnpacker(r *wire.Reader, into *Records) *unpacker {
	return &unpacker{Reader: r, records: into, sharedProfiles: map[profileParts]*sharedProfile{}, sharedPlacings: map[string]*sharedPlacing{}}
}

// follow reverses dictionary.refer. It decodes each value once.
func follow[T any](r *wire.Reader, known *[]T, decode func(*wire.Reader) T) (value T) {
	switch number := r.Uint(); {
	case number == 0:
		in := wire.NewReader(r.Bytes())
		if value = decode(in); in.Err() != nil {
			r.Fail()
		}
		*known = append(*known, value)
	case number <= uint64(len(*known)):
		value = (*known)[number-1]
	default:
		r.Fail()
	}
	return value
}

// readRecords adds each plain member of a placement group to the records, and passes it to member.
// It passes any other record to other, which must add it.
func (u *unpacker) readRecords(member func(ident.Group, *sharedProfile), other func(*Queue)) {
	u.readSomeRecords(member, other)
	u.countMembers()
}

// readSomeRecords is readRecords for a list that may go on. countMembers must follow the last of it.
func (u *unpacker) readSomeRecords(member func(ident.Group, *sharedProfile), other func(*Queue)) {
	n := u.Count()
	if u.isTerse = n == terseMark && u.Len() > 0; u.isTerse {
		n = u.Count()
	}
	if len(u.members)+n > cap(u.members) {
		u.members = slices.Grow(u.members, max(n, len(u.members)))
	}
	for ; n > 0; n-- {
		id := u.lastID + ident.Group(u.Uint())
		parts := profileParts{profile: follow(u.Reader, &u.profiles, readProfile)}
		name := u.name()
		parts.arguments = u.table()
		placing := u.placing()
		if id <= u.lastID {
			u.Fail()
		}
		if u.lastID = id; u.Err() != nil {
			return
		}
		profile := u.profile(parts)
		if !profile.isPlain || !placing.isOfMember(id) {
			q := placing.fill(new(Queue), &profile.Queue)
			q.Group, q.Name = id, string(name)
			other(q)
			continue
		}
		u.records.slots.Put(id, u.share(id, profile, placing, len(name)), name)
		member(id, profile)
	}
}

// name returns bytes that last until the next call.
func (u *unpacker) name() []byte {
	if !u.isTerse {
		return u.Bytes()
	}
	u.lastName = u.readAfter(u.lastName, u.Byte())
	return u.lastName
}

// readAfter reverses appendAfter, whose first byte has been read. It overwrites last.
func (u *unpacker) readAfter(last []byte, shared byte) []byte {
	if int(shared) > len(last) {
		u.Fail()
		return nil
	}
	return append(last[:shared], u.Bytes()...)
}

func (u *unpacker) countMembers() {
	for _, p := range u.profileList {
		u.records.profiles.addUsers(p.key, p.members-1)
	}
	for _, p := range u.placingList {
		u.records.placings.addUsers(p.key, p.members-1)
	}
}

// share counts one more member with two parts. The pools hear of the first at once, and of the others at the end.
func (u *unpacker) share(id ident.Group, profile *sharedProfile, placing *sharedPlacing, nameBytes int) slot {
	if profile.key == 0 {
		profile.key, profile.number = u.records.profiles.acquire(appendPooledProfile(nil, &profile.Queue), 1), uint32(len(u.profileList))
		u.profileList = append(u.profileList, profile)
	}
	if placing.key == 0 {
		var scratch [256]byte
		placing.key, placing.number = u.records.placings.acquire(placing.appendPooled(scratch[:0]), 1), uint32(len(u.placingList))
		u.placingList = append(u.placingList, placing)
	}
	profile.members, profile.nameBytes, placing.members = profile.members+1, profile.nameBytes+int64(nameBytes), placing.members+1
	u.members = append(u.members, unpackedMember{id, profile.number, placing.number})
	return slot{profile.key, placing.key}
}

func (u *unpacker) profile(parts profileParts) *sharedProfile {
	if parts == u.lastProfile {
		return u.lastShared
	}
	p := u.sharedProfiles[parts]
	if p == nil {
		p = &sharedProfile{Queue: *parts.profile}
		p.Args = parts.arguments.table
		p.isPlain = !p.Closed && !p.Unattended && p.hasSmallArguments()
		u.sharedProfiles[parts] = p
	}
	u.lastProfile, u.lastShared = parts, p
	return p
}

// placing returns nil only if the input is malformed.
func (u *unpacker) placing() *sharedPlacing {
	if !u.isTerse {
		return u.fullPlacing()
	}
	number := u.Uint()
	if number >= firstPlacing {
		if number-firstPlacing < uint64(len(u.numberedPlacings)) {
			return u.numberedPlacings[number-firstPlacing]
		}
		u.Fail()
		return nil
	}
	p := &sharedPlacing{placing: u.decodePlacing()}
	if number == newPlacing {
		u.numberedPlacings = append(u.numberedPlacings, p)
	}
	return p
}

// fullPlacing need not decode bytes that it has seen. No encoding begins with another, so a match is the whole of the next.
func (u *unpacker) fullPlacing() *sharedPlacing {
	ahead := *u.Reader
	if known := u.sharedPlacings[string(ahead.Take(u.lastPlacingBytes))]; known != nil {
		*u.Reader = ahead
		return known
	}
	ahead = *u.Reader
	defined := len(u.nodes) + len(u.groups)
	p := &sharedPlacing{placing: u.decodePlacing()}
	if p.shared.Group == 0 || u.Err() != nil || len(u.nodes)+len(u.groups) > defined {
		return p
	}
	read := ahead.Take(ahead.Len() - u.Len())
	u.lastPlacingBytes = len(read)
	if known := u.sharedPlacings[string(read)]; known != nil {
		return known
	}
	u.sharedPlacings[string(read)] = p
	return p
}

func (u *unpacker) decodePlacing() placing {
	p := placing{revision: u.Uint(), generation: u.Uint(), settled: u.Uint(), deleters: u.Uint()}
	if u.Bool() {
		p.owner = Owner{u.node(), ident.Boot(u.Uint()), u.Uint()}
	}
	p.desired, p.initialMembers, p.leaving = readEach(u.Reader, u.node), readEach(u.Reader, u.node), readEach(u.Reader, u.node)
	if slices.Equal(p.desired, p.initialMembers) {
		p.initialMembers = p.desired
	}
	if p.initialRuns = readEach(u.Reader, func() ident.Boot { return ident.Boot(u.Uint()) }); len(p.initialRuns) > len(p.initialMembers) {
		u.Fail()
	}
	if u.Bool() {
		p.shared = Shared{follow(u.Reader, &u.groups, func(in *wire.Reader) ident.Group { return ident.Group(in.Uint()) }), u.Uint(), u.Uint()}
	}
	return p
}

func (u *unpacker) table() *arguments {
	return follow(u.Reader, &u.arguments, func(in *wire.Reader) *arguments {
		encoded := in.Take(in.Len())
		t, err := decodeArguments(encoded)
		if err != nil {
			in.Fail()
		}
		return &arguments{t, encoded}
	})
}

func (u *unpacker) node() ident.Node {
	return follow(u.Reader, &u.nodes, func(in *wire.Reader) ident.Node { return ident.Node(in.Fixed()) })
}

// readEach returns nil for an empty list, as wire.ReadList does.
func readEach[T any](r *wire.Reader, read func() T) (list []T) {
	count := r.Count()
	for list = slices.Grow(list, count); len(list) < count; {
		list = append(list, read())
	}
	return slices.Clip(list)
}

// readBindings passes on the bindings from some exchanges, each with the place of its own among them.
// They follow the records, and end the input.
func (u *unpacker) readBindings(exchanges int, take func(source int, b *storedBinding)) {
	for source := range exchanges {
		u.readBindingsOf(source, take)
	}
	if u.Len() > 0 {
		u.Fail()
	}
}

func (u *unpacker) readBindingsOf(source int, take func(source int, b *storedBinding)) {
	var b storedBinding
	u.lastKey = u.lastKey[:0]
	for n := u.Count(); n > 0; n-- {
		if u.readBinding(&b); u.Err() != nil {
			return
		}
		take(source, &b)
	}
}

// readBinding replaces the last binding with the next.
func (u *unpacker) readBinding(b *storedBinding) {
	b.toExchange = u.Bool()
	b.group, b.askedForAt = b.group+ident.Group(u.Int()), b.askedForAt+uint64(u.Int())
	if named := u.Bool(); !named {
		b.destination = u.Bytes()
	} else if b.destination, named = u.records.name(b.group); !named {
		u.Fail()
	}
	b.key = u.key(b.destination)
	if args := u.table(); args != nil {
		b.arguments = args.encoded
	}
	b.stage = u.Uint()
}

// key returns bytes that last until the next call.
func (u *unpacker) key(destination []byte) []byte {
	if !u.isTerse {
		return u.Bytes()
	}
	if shared := u.Byte(); shared == keyIsDestination {
		u.lastKey = append(u.lastKey[:0], destination...)
	} else {
		u.lastKey = u.readAfter(u.lastKey, shared)
	}
	return u.lastKey
}

// unpack returns the records, the metadata's own first, and the bindings from some exchanges.
func unpack(r *wire.Reader, exchanges []Exchange) (records []*Queue, bindings []Binding) {
	u := newUnpacker(r, new(Records))
	u.readRecords(func(ident.Group, *sharedProfile) {}, u.records.Put)
	u.readBindings(len(exchanges), func(source int, b *storedBinding) {
		bindings = append(bindings, b.decode(Name{exchanges[source].VHost, exchanges[source].Name}))
	})
	return slices.AppendSeq(make([]*Queue, 0, u.records.Len()), u.records.All()), bindings
}

// Unpack fills in the queues and bindings of a catalog from State.PackDefinitions.
func (d *Definitions) Unpack() error {
	if d.Packed == nil {
		return nil
	}
	r := wire.NewReader(d.Packed)
	records, bindings := unpack(r, d.Exchanges)
	if r.Err() != nil || len(records) == 0 {
		return wire.ErrMalformed
	}
	d.Packed, d.Queues, d.Bindings = nil, records[1:], append(d.Bindings, bindings...)
	return nil
}

// UnpackMembers reverses PackMembers.
func UnpackMembers(packed []byte) (*Members, error) {
	m := new(Members)
	u := newUnpacker(wire.NewReader(packed), &m.Records)
	u.readRecords(func(ident.Group, *sharedProfile) {}, m.Put)
	for _, member := range u.members {
		m.checksum += u.hashOf(member)
	}
	u.readBindings(0, nil)
	return m, u.Err()
}
