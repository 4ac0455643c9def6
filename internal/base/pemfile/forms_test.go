package pemfile

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestOtherFormsOfKeysAndCertificatesAreNamed(t *testing.T) {
	issue := func() (certificate, key []byte) {
		public, private, _ := ed25519.GenerateKey(nil)
		certificate, _ = x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
		key, _ = x509.MarshalPKCS8PrivateKey(private)
		return certificate, key
	}
	inPEM := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	own, key := issue()
	authority, _ := issue()
	archive, _ := asn1.Marshal([]any{3, []any{0}})
	ownPEM, keyPEM := inPEM("CERTIFICATE", own), inPEM("PRIVATE KEY", key)
	for want, files := range map[string][2][]byte{
		"openssl x509":         {own, keyPEM},
		"openssl pkcs12":       {archive, archive},
		"openssl pkey -inform": {ownPEM, key},
		"passphrase":           {ownPEM, inPEM("ENCRYPTED PRIVATE KEY", archive)},
		"Put it first":         {slices.Concat(inPEM("CERTIFICATE", authority), ownPEM), keyPEM},
	} {
		var paths [2]string
		for i, content := range files {
			paths[i] = filepath.Join(t.TempDir(), "file")
			if err := os.WriteFile(paths[i], content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := KeyPair(paths[0], paths[1]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q: %v", want, err)
		}
	}
}
