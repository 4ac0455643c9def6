package flat

// Cursor finds items quickly if they are asked for in order, and few are passed over. It stays valid whatever becomes of its Map.
type Cursor[K Key, V any] struct {
	m    *Map[K, V]
	c, i int
}

// Cursor returns one that is at the start.
func (m *Map[K, V]) Cursor() Cursor[K, V] { return Cursor[K, V]{m: m} }

// seek tries the item that it is at and the next, before it searches.
func (at *Cursor[K, V]) seek(key K) (found bool) {
	if at.c < len(at.m.chunks) {
		keys := at.m.chunks[at.c].keys
		for i := at.i; i < min(at.i+2, len(keys)); i++ {
			if keys[i] == key {
				at.i = i
				return true
			}
		}
	}
	at.c, at.i, found = at.m.search(key)
	return found
}

// Get is as in Map.
func (at *Cursor[K, V]) Get(key K) (_ Item[V], found bool) {
	if !at.seek(key) {
		return Item[V]{}, false
	}
	return at.m.chunks[at.c].item(at.i), true
}

// SetValue replaces the value of an item, if there is one, and leaves its bytes.
func (at *Cursor[K, V]) SetValue(key K, value V) {
	if at.seek(key) {
		at.m.beginChange()
		at.m.own(at.c).values[at.i] = value
	}
}
