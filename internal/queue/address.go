package queue

import (
	"crypto/sha256"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Addressee is one of the queues to which the gateway has routed a result.
type Addressee struct {
	Name  string
	Group ident.Group
	// IsByName says that the default exchange led there, so a later queue of that name takes its place.
	IsByName bool
}

// Bytes is about the most that it adds to an Address.
func (a Addressee) Bytes() int64 { return int64(len(a.Name)) + 12 }

func appendAddressees(b []byte, all []Addressee) []byte {
	for _, to := range all {
		b = wire.Bool(wire.Uint(wire.Bytes(b, to.Name), to.Group), to.IsByName)
	}
	return b
}

// readAddressees takes all that is left.
func readAddressees(r *wire.Reader) (all []Addressee) {
	for r.Len() > 0 && r.Err() == nil {
		all = append(all, Addressee{r.Text(), ident.Group(r.Uint()), r.Bool()})
	}
	return all
}

// Address is what a result's envelope holds.
type Address struct {
	Options Options  // for its Forward
	Commit  CommitID // zero once it has been restored
	To      []Addressee
	// A short address has no To, but the number of a route in an AddressBook.
	Book  BookID
	Route int
}

// IsShort reports whether only its AddressBook knows its queues.
func (a Address) IsShort() bool { return a.Book != BookID{} }

// Append encodes a.
func (a Address) Append(b []byte) []byte {
	if a.IsShort() {
		return wire.Uint(append(a.Commit.append(wire.Uint(b, a.Options|HasAddressBook)), a.Book[:]...), uint64(a.Route))
	}
	return appendAddressees(a.Commit.append(wire.Uint(b, a.Options)), a.To)
}

// HeadOfAddress decodes all but To.
func HeadOfAddress(address []byte) Address { return readAddressHead(wire.NewReader(address)) }

func readAddressHead(r *wire.Reader) Address {
	a := Address{Options: Options(r.Uint()), Commit: readCommitID(r)}
	if a.Options&HasAddressBook != 0 {
		copy(a.Book[:], r.Take(sha256.Size))
		a.Options, a.Route = a.Options&^HasAddressBook, int(r.Uint())
	}
	return a
}

// ReadAddress decodes what Append wrote.
func ReadAddress(address []byte) Address {
	r := wire.NewReader(address)
	a := readAddressHead(r)
	a.To = readAddressees(r)
	return a
}
