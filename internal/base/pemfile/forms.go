package pemfile

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
)

// Authorities hand out certificates and keys in other forms too. Each function here names one, or returns nil.

func explainBinary(path string, saved []byte) error {
	if _, err := x509.ParseCertificates(saved); err == nil {
		return fmt.Errorf("%s is a certificate in DER. Convert it to PEM with `openssl x509 -inform der -in FILE`", path)
	}
	var archive struct {
		Version  int
		Contents asn1.RawValue
	}
	const pkcs12Version = 3
	if _, err := asn1.Unmarshal(saved, &archive); err == nil && archive.Version == pkcs12Version {
		return fmt.Errorf("%s is an archive of PKCS #12. Convert it to PEM with `openssl pkcs12 -nodes -in FILE`", path)
	}
	if _, err := asn1.Unmarshal(saved, new(asn1.RawValue)); err == nil && saved[0] == 0x20|asn1.TagSequence {
		return fmt.Errorf("%s is in DER. If it is a key, convert it to PEM with `openssl pkey -inform der -in FILE`", path)
	}
	return nil
}

func explainPassphrase(path string, key []byte) error {
	if !bytes.Contains(key, []byte("BEGIN ENCRYPTED PRIVATE KEY")) && !bytes.Contains(key, []byte("Proc-Type: 4,ENCRYPTED")) {
		return nil
	}
	return fmt.Errorf("%s is encrypted with a passphrase. Take that off with `openssl pkey -in FILE`, and let only the node read the result", path)
}

func explainOrder(path string, chain, key []byte) error {
	for block, rest := pem.Decode(chain); block != nil; block, rest = pem.Decode(rest) {
		if _, err := tls.X509KeyPair(pem.EncodeToMemory(block), key); err == nil {
			return fmt.Errorf("%s has the key's certificate behind another. Put it first, and its authorities after it", path)
		}
	}
	return nil
}
