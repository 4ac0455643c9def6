package pemfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/asn1"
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
		if got, err := Certificates(save(t, bundle), ForServers); len(got) != 2 {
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
		if _, err := Authorities(save(t, bundle), ForServers); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q, for\n%s", err, want, bundle)
		}
	}
	if _, err := KeyPair(save(t, a+" "+b), save(t, key)); err == nil {
		t.Error("a chain with a damaged certificate was taken")
	}
}

// altered returns a certificate's block with another type and other bytes.
func altered(certificate, kind string, alter func(der []byte) []byte) string {
	block, _ := pem.Decode([]byte(certificate))
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: alter(block.Bytes)}))
}

func TestAWholeCertificateThatGoDoesNotParseSpoilsNoBundle(t *testing.T) {
	a, _ := issue(t)
	const version3, serial = "\xa0\x03\x02\x01\x02", "\x02\x01\x01"
	withStart := func(start string) string {
		return altered(a, "CERTIFICATE", func(der []byte) []byte { return bytes.Replace(der, []byte(version3+serial), []byte(start), 1) })
	}
	for _, odd := range []string{withStart(version3 + "\x02\x01\xf9"), withStart("\xa0\x03\x02\x01\x07" + serial)} {
		if got, err := Certificates(save(t, odd+a), ForServers); len(got) != 1 {
			t.Errorf("%d certificates, %v", len(got), err)
		}
		if _, err := Certificates(save(t, odd), ForServers); err == nil || !strings.Contains(err.Error(), "block 1 (CERTIFICATE) cannot be used: x509") {
			t.Errorf("alone it gives %v", err)
		}
	}
	lines := strings.SplitAfter(a, "\n")
	for _, damaged := range []string{withStart(version3 + "\x02\x02\x01"), strings.Replace(a, lines[2], "", 1), strings.Replace(a, lines[2], lines[2]+lines[2], 1)} {
		if _, err := Certificates(save(t, a+damaged), ForServers); err == nil || !strings.Contains(err.Error(), "block 2 (CERTIFICATE) cannot be used: it is damaged") {
			t.Errorf("got %v for\n%s", err, damaged)
		}
	}
}

func TestOpenSSLsTrustSettingsAreFollowed(t *testing.T) {
	a, _ := issue(t)
	type uses = []asn1.ObjectIdentifier
	servers, mail, anything := uses{{1, 3, 6, 1, 5, 5, 7, 3, 1}}, uses{{1, 3, 6, 1, 5, 5, 7, 3, 4}}, uses{{2, 5, 29, 37, 0}}
	for _, scene := range []struct {
		trusted, rejected      uses
		forServers, forClients bool
	}{
		{nil, nil, true, true}, {servers, mail, true, false}, {mail, nil, false, false},
		{anything, servers, false, true}, {nil, anything, false, false},
	} {
		settings, err := asn1.Marshal(struct {
			Trusted  uses   `asn1:"optional"`
			Rejected uses   `asn1:"optional,tag:0"`
			Alias    string `asn1:"utf8"`
		}{scene.trusted, scene.rejected, "a root"})
		if err != nil {
			t.Fatal(err)
		}
		marked := altered(a, "TRUSTED CERTIFICATE", func(der []byte) []byte { return append(der, settings...) })
		path, withPlainCopy := save(t, marked), save(t, a+marked)
		for p, want := range map[Purpose]bool{ForServers: scene.forServers, ForClients: scene.forClients} {
			if _, err := Authorities(path, p); (err == nil) != want {
				t.Errorf("%+v, for %s: %v", scene, p, err)
			}
			if _, err := Authorities(withPlainCopy, p); (err == nil) != want {
				t.Errorf("%+v, beside a plain copy, for %s: %v", scene, p, err)
			}
		}
	}
}
