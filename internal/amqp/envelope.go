package amqp

// AppendEnvelope appends what precedes a transaction's message while it waits in the queue whose deliveries the transaction settled.
// The message's accessors pass over it.
//
//	envelopedVersion:1  length:4 address  the message
func AppendEnvelope(b, address []byte) []byte {
	return appendLong(append(b, envelopedVersion), address)
}

// CutEnvelope undoes AppendEnvelope. For any other message it returns no address.
func (m Message) CutEnvelope() (address []byte, _ Message) {
	if len(m) == 0 || m[0] != envelopedVersion {
		return nil, m
	}
	d := decoder{data: m[1:]}
	address = d.long()
	return address, d.rest()
}
