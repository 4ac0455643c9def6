package room

import "slices"

// A Bulk is the part of Floors of many copies that do not change, and so need no Holding each. The zero value is empty.
type Bulk struct{ parts []bulkPart }

type bulkPart struct {
	place          Holding // keeps its vhost among the floors
	idle, consumed [classes]int64
}

func (b *Bulk) partOf(fs *Floors, vhost string) *bulkPart {
	i := slices.IndexFunc(b.parts, func(p bulkPart) bool { return p.place.floor.vhost == vhost })
	if i < 0 {
		i, b.parts = len(b.parts), append(b.parts, bulkPart{place: fs.Join(vhost)})
	}
	return &b.parts[i]
}

// Add counts a copy.
func (b *Bulk) Add(fs *Floors, vhost string, bytes int64, hasConsumer bool) {
	b.partOf(fs, vhost).change(classOf(bytes), bytes, hasConsumer)
}

// Remove undoes an Add.
func (b *Bulk) Remove(fs *Floors, vhost string, bytes int64, hasConsumer bool) {
	b.partOf(fs, vhost).change(classOf(bytes), -bytes, hasConsumer)
}

func (p *bulkPart) change(class int, bytes int64, hasConsumer bool) {
	own, all := &p.idle, &p.place.floor.idle
	if hasConsumer {
		own, all = &p.consumed, &p.place.floor.consumed
	}
	own[class] += bytes
	all[class] += bytes
}

// Bytes returns what its copies hold.
func (b *Bulk) Bytes() (bytes int64) {
	for i := range b.parts {
		bytes += sum(b.parts[i].idle[:]) + sum(b.parts[i].consumed[:])
	}
	return bytes
}

// Clear removes them all.
func (b *Bulk) Clear(fs *Floors) {
	for i := range b.parts {
		p := &b.parts[i]
		for class := range classes {
			p.change(class, -p.idle[class], false)
			p.change(class, -p.consumed[class], true)
		}
		fs.Leave(&p.place)
	}
	b.parts = nil
}
