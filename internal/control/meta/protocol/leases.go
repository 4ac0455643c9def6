package protocol

import "github.com/drover-mq/drover/internal/base/ident"

// Leases lists every exchange that a node may be routing through, with the oldest version that it may use. The node sends it when
// it has subscribed, and so takes no more grants from earlier leaders. It needs version.Third.
type Leases struct {
	Term uint64     `cbor:"1,keyasint"`
	Boot ident.Boot `cbor:"2,keyasint"`
	Held []RouteAck `cbor:"3,keyasint,omitempty"`
	// Final says that this run of the node will never route again.
	Final bool `cbor:"4,keyasint,omitempty"`
}
