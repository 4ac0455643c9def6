package queue

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/wire"
)

// bookshelfBytesMax bounds the address books that a queue keeps, unless it has only one. A Commit with a further one must wait.
const bookshelfBytesMax = 4 << 20

// BookID is the digest of an AddressBook, so commits with the same routes share one.
type BookID [sha256.Size]byte

// An AddressBook names the queues of a wide commit once, so that its results fit one entry. Their source keeps it until it has freed them.
// It never changes. A result that leaves for a backup or a salvage gets its whole address.
type AddressBook struct {
	id      BookID
	encoded []byte
	queues  []Addressee
	routes  [][]byte // bitmaps of indexes of those
}

// BookDraft collects the routes of an AddressBook. The zero value has none.
type BookDraft struct {
	numbers map[string]int
	routes  []byte
}

// Add returns the number of the route to some queues, which are given by their indexes in the list that Encode will get.
func (d *BookDraft) Add(queues []int32) (route int) {
	var set roaring.Bitmap
	for _, i := range queues {
		set.Add(uint32(i))
	}
	set.RunOptimize()
	encoded, _ := set.ToBytes() // It writes to memory.
	route, isKnown := d.numbers[string(encoded)]
	if isKnown {
		return route
	}
	if d.numbers == nil {
		d.numbers = map[string]int{}
	}
	route = len(d.numbers)
	d.numbers[string(encoded)], d.routes = route, wire.Bytes(d.routes, encoded)
	return route
}

// Bytes is the size of the routes.
func (d *BookDraft) Bytes() int64 { return int64(len(d.routes)) }

// Encode returns the Book of a Transaction.
func (d *BookDraft) Encode(queues []Addressee) (book []byte, id BookID) {
	book = appendAddressees(wire.Bytes(nil, d.routes), queues)
	return book, sha256.Sum256(book)
}

// readAddressBook returns nil for a Transaction that has none.
func readAddressBook(encoded []byte) *AddressBook {
	if len(encoded) == 0 {
		return nil
	}
	b := &AddressBook{id: sha256.Sum256(encoded), encoded: bytes.Clone(encoded)}
	r := wire.NewReader(b.encoded)
	for routes := wire.NewReader(r.Bytes()); routes.Len() > 0 && routes.Err() == nil; {
		b.routes = append(b.routes, routes.Bytes())
	}
	b.queues = readAddressees(r)
	return b
}

// Complete returns the whole form of one of its short addresses. It may be called on nil, and then changes nothing.
func (b *AddressBook) Complete(a Address) Address {
	var set roaring.Bitmap
	if b == nil || uint(a.Route) >= uint(len(b.routes)) || set.UnmarshalBinary(b.routes[a.Route]) != nil {
		return a
	}
	whole := Address{Options: a.Options, Commit: a.Commit, To: make([]Addressee, 0, set.GetCardinality())}
	for i := range roaring.Values(&set) {
		if int(i) < len(b.queues) {
			whole.To = append(whole.To, b.queues[i])
		}
	}
	return whole
}

// completed is Complete for a result's payload.
func (b *AddressBook) completed(payload amqp.Message) []byte {
	if b == nil {
		return payload
	}
	address, m := payload.CutEnvelope()
	return append(amqp.AppendEnvelope(nil, b.Complete(ReadAddress(address)).Append(nil)), m...)
}

// A bookshelf has the address books of the results that a queue has.
type bookshelf []shelvedBook

type shelvedBook struct {
	*AddressBook
	// until is above the positions of its results. A salvage only ever lowers those.
	until uint64
}

func (s bookshelf) indexOf(id BookID) int {
	return slices.IndexFunc(s, func(b shelvedBook) bool { return b.id == id })
}

func (s bookshelf) hasRoomFor(encoded []byte) bool {
	if len(encoded) == 0 || len(s) == 0 {
		return true
	}
	total := len(encoded)
	for _, b := range s {
		total += len(b.encoded)
	}
	return total <= bookshelfBytesMax || s.indexOf(sha256.Sum256(encoded)) >= 0
}

// shelve follows the pushing of the book's results.
func (o *outflow) shelve(b *AddressBook) {
	if i := o.books.indexOf(b.id); i >= 0 {
		o.books[i].until = o.end()
		return
	}
	o.books = append(o.books, shelvedBook{b, o.end()})
}

// dropSpentBooks follows the freeing of results.
func (o *outflow) dropSpentBooks() {
	o.books = slices.DeleteFunc(o.books, func(b shelvedBook) bool { return b.until <= o.buried })
	if o.len() == 0 {
		o.books = nil
	}
}

// BookOf returns the book for the address of one of the queue's results, or nil if that is not short.
func (s *Store) BookOf(address []byte) *AddressBook {
	o := s.out.results
	if address == nil || o == nil || len(o.books) == 0 {
		return nil
	}
	if i := o.books.indexOf(HeadOfAddress(address).Book); i >= 0 {
		return o.books[i].AddressBook
	}
	return nil
}

func (s bookshelf) append(b []byte) []byte {
	b = wire.Count(b, len(s))
	for _, book := range s {
		b = wire.Uint(wire.Bytes(b, book.encoded), book.until)
	}
	return b
}

func readBookshelf(r *wire.Reader) (s bookshelf) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		b := shelvedBook{readAddressBook(r.Bytes()), r.Uint()}
		if b.AddressBook == nil {
			r.Fail()
			return nil
		}
		s = append(s, b)
	}
	return s
}
