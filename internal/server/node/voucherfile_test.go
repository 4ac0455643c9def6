package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-mq/drover/internal/amqp/auth"
)

func TestStoredVouchersOutliveARunAndATornWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), voucherFileName)
	var want []byte
	for run := range byte(3) {
		f := voucherFile{path: path, vouchers: new(auth.Vouchers)}
		if err := f.load(); err != nil {
			t.Fatal(err)
		}
		if got, _ := f.vouchers.Page(0, 100); !bytes.Equal(got, want) {
			t.Fatalf("run %d begins with %x; want %x", run, got, want)
		}
		for i := range byte(2) {
			made := bytes.Repeat([]byte{2*run + i}, auth.VoucherBytes)
			f.vouchers.Learn(made, false)
			if want = append(want, made...); f.save() != nil {
				t.Fatal("it cannot save")
			}
		}
		stored, _ := os.ReadFile(path)
		if err := os.WriteFile(path, append(stored, "torn"...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestStoredVouchersAreDeletedOnceTheyAreNotAskedFor(t *testing.T) {
	n := &node{config: Config{DataDir: t.TempDir()}}
	path := filepath.Join(n.config.DataDir, voucherFileName)
	if err := os.WriteFile(path, make([]byte, auth.VoucherBytes), 0o600); err != nil {
		t.Fatal(err)
	}
	var vouchers auth.Vouchers
	n.storeVouchers(&vouchers)
	if _, err := os.Stat(path); err == nil || vouchers.Count() > 0 {
		t.Errorf("the file is kept (%v), or %d vouchers were read from it", err, vouchers.Count())
	}
}
