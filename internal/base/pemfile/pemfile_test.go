package pemfile

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func issue(t *testing.T) (certificate, key string) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(nil, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	keyDER, _ := x509.MarshalPKCS8PrivateKey(private)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}))
}

func save(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file.pem")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEveryCertificateOfABundleIsRead(t *testing.T) {
	a, key := issue(t)
	b, _ := issue(t)
	for form, bundle := range map[string]string{
		"marked": "\ufeff" + a + b, "joined": "\ufeff" + a + "\ufeff" + b, "CRLF": strings.ReplaceAll(a+b, "\n", "\r\n"), "with comments and a key": "# a\n" + a + key + "subject=b\n" + b,
	} {
		if got, err := Certificates(save(t, bundle)); len(got) != 2 {
			t.Errorf("%s: %d certificates, %v", form, len(got), err)
		}
	}
	if _, err := KeyPair(save(t, "\ufeff"+a), save(t, "\ufeff"+key)); err != nil {
		t.Error(err)
	}
}

func TestABundleWithAnUnusableCertificateIsRefused(t *testing.T) {
	a, key := issue(t)
	b, _ := issue(t)
	for bundle, want := range map[string]string{
		a + " " + b:                  "1 are damaged",
		a + b[:len(b)/2]:             "1 are damaged",
		a + b[len(b)/2:]:             "1 are damaged",
		a + strings.TrimSpace(a) + b: "are damaged",
		a + strings.ReplaceAll(key, "PRIVATE KEY", "CERTIFICATE"):         "block 2 (CERTIFICATE) cannot be used",
		a + strings.ReplaceAll(key, "PRIVATE KEY", "TRUSTED CERTIFICATE"): "block 2 (TRUSTED CERTIFICATE) cannot be used",
		key: "has no PEM certificate",
	} {
		if _, err := Authorities(save(t, bundle)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q, for\n%s", err, want, bundle)
		}
	}
	if _, err := KeyPair(save(t, a+" "+b), save(t, key)); err == nil {
		t.Error("a chain with a damaged certificate was taken")
	}
}
