package node

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/version"
)

const (
	// voucherFileName is in the data directory. It has nothing but vouchers, each at its number modulo auth.VouchersMax.
	// One that is torn, old or made up matches no login, so the file needs no checksum.
	voucherFileName = "logins"
	voucherPeriod   = time.Second
	// vouchersAtOnce bounds how long logins wait for the set's lock.
	vouchersAtOnce = 4096
)

// storeVouchers keeps the file in step with the vouchers until the node stops, if the operator has asked for that. Otherwise it deletes the file.
func (n *node) storeVouchers(vouchers *auth.Vouchers) {
	f, hasFailed := voucherFile{path: filepath.Join(n.config.DataDir, voucherFileName), vouchers: vouchers}, false
	if !n.config.StoreLogins {
		if err := os.Remove(f.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.config.Log.Warn("cannot delete the logins that --store-logins has stored", "error", err)
		}
		return
	}
	if err := f.load(); err != nil {
		n.config.Log.Warn("cannot read the stored logins, so passwords may have to be hashed again", "error", err)
	}
	for {
		select {
		case <-time.After(voucherPeriod):
		case <-n.alive.Done():
			return
		}
		if n.core.ActiveVersion() < version.Sixth {
			continue
		}
		err := f.save()
		if err != nil && !hasFailed {
			n.config.Log.Warn("cannot store logins; still trying", "error", err)
		}
		hasFailed = err != nil
	}
}

type voucherFile struct {
	path     string
	vouchers *auth.Vouchers
	// saved is the number of the first voucher that this run has yet to write.
	saved uint64
}

func (f *voucherFile) load() error {
	file, err := os.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	all, err := io.ReadAll(io.LimitReader(file, auth.VouchersMax*auth.VoucherBytes))
	for list := range slices.Chunk(all, vouchersAtOnce*auth.VoucherBytes) {
		f.vouchers.Learn(list, false)
	}
	return err
}

func (f *voucherFile) save() error {
	list, next := f.vouchers.Page(f.saved, vouchersAtOnce)
	if len(list) == 0 {
		return nil
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for ; len(list) > 0; list, next = f.vouchers.Page(next, vouchersAtOnce) {
		first := next - uint64(len(list)/auth.VoucherBytes)
		if _, err := file.WriteAt(list, int64(first%auth.VouchersMax*auth.VoucherBytes)); err != nil {
			return err
		}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	f.saved = next
	return nil
}
