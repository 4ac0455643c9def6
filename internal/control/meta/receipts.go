package meta

// A Receipt says that a publish of MQTT with QoS 2 is saved, and that its client has not released it. Sum is the CRC-32 of its message.
type Receipt struct {
	_   struct{} `cbor:",toarray"`
	ID  uint16
	Sum uint32
}

// ReceiptsMax bounds those of one connection.
const ReceiptsMax = 256

// Bequest has the receipts that a connection leaves to the next with its client ID. Only the metadata's leader keeps it, in its memory.
type Bequest struct {
	Owner    Owner
	Receipts []Receipt
}

// ClientOf returns the client ID that a connection holds, if it holds one.
func (s *State) ClientOf(o Owner) (_ Name, isHolder bool) {
	if !s.devices.holds(o) {
		return Name{}, false
	}
	return s.devices.presenceOf(o).Client, true
}
