package trust

import (
	"errors"

	"github.com/drover-mq/drover/internal/base/ident"
)

// ErrAnchorUnreadable says that the machine may have evidence against the disk, and cannot read it.
var ErrAnchorUnreadable = errors.New("cannot read the anchor")

// Anchor is what a machine keeps across reboots, and does not restore together with the disk.
// It can show that a disk is old, and that a suspension has held, but never that a disk is sound.
type Anchor interface {
	// Load returns what was last stored, or zero if that is gone.
	Load(ident.Node) (ident.Mark, Receipt, error)
	// StoreMark need not succeed, since a mark that has fallen behind does no harm.
	StoreMark(ident.Node, ident.Mark)
	// StoreReceipt blocks. Unless it fails, the earlier receipt is durably gone.
	StoreReceipt(ident.Node, Receipt) error
}

// Receipt names the latest Registration on which a machine has acted. It is zero if that had no suspensions.
//
// Metadata that may have gone back in time cannot show that a suspension was never lifted. The machine can,
// because a run stores the receipt before it deals with any node that an earlier registration had suspended.
type Receipt struct {
	Boot ident.Boot
	Seq  uint64
}

// Receipt returns what the anchor must hold before a run acts on r.
func (r Registration) Receipt() Receipt {
	if len(r.Suspensions) == 0 {
		return Receipt{}
	}
	return Receipt{r.Boot, r.Seq}
}

// covers reports whether the machine has acted on no registration after registered.
func (r Receipt) covers(registered Registration) bool {
	return r.Boot == registered.Boot && r.Seq <= registered.Seq
}
