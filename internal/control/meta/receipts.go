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

// Client returns the client ID that its connection holds, if that holds one.
func (b *Bequest) Client(s *State) (_ Name, isHolder bool) {
	if !s.devices.holds(b.Owner) {
		return Name{}, false
	}
	return s.devices.presenceOf(b.Owner).Client, true
}
