package cold

// medium is where a Store keeps its blocks: our own files, or Pebble under -tags pebble.
// Its methods block, and only one at a time may change a given space.
type medium interface {
	// list returns, for each space, addresses that cover all that is held of it.
	list() (map[Name]Set, error)
	// write makes some chunks durable.
	write(n Name, chunks []chunk) error
	// read reads and checks the blocks that hold e.
	read(n Name, e Extent, o origin) reading
	// free gives back the room of all within some addresses that is not to be kept.
	free(n Name, within, keep Set) error
}
