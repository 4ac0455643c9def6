package pemfile

import (
	"cmp"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A Purpose says whose certificates some authorities are to vouch for. It is the ID of an extended key usage.
type Purpose string

// The purposes.
const (
	ForServers  Purpose = "1.3.6.1.5.5.7.3.1"
	ForClients  Purpose = "1.3.6.1.5.5.7.3.2"
	forAnything Purpose = "2.5.29.37.0"
)

// Authorities returns a pool with the Certificates of a file.
func Authorities(path string, p Purpose) (*x509.CertPool, error) {
	certificates, err := Certificates(path, p)
	if err != nil {
		return nil, err
	}
	return Trust(x509.NewCertPool(), certificates), nil
}

// Certificates returns those of a bundle that can be trusted for a purpose, and there must be one. Other kinds of block may stand beside them.
// A damaged certificate is an error. One that is whole but that Go does not parse is left out, since systems' bundles have such roots.
// So is one that the bundle rejects, even if it has a plain copy too.
func Certificates(path string, p Purpose) ([]*x509.Certificate, error) {
	blocks, err := Blocks(path)
	if err != nil {
		return nil, err
	}
	var certificates, rejected []*x509.Certificate
	var firstUnusable error
	for i, block := range blocks {
		if !strings.HasSuffix(block.Type, "CERTIFICATE") {
			continue
		}
		certificate, err := parseAuthority(block.Bytes, p)
		if err == nil {
			certificates = append(certificates, certificate)
			continue
		}
		if errors.Is(err, errRejected) {
			rejected = append(rejected, certificate)
		}
		if err = fmt.Errorf("%s: block %d (%s) cannot be used: %w", path, i+1, block.Type, err); errors.Is(err, errDamaged) {
			return nil, err
		}
		firstUnusable = cmp.Or(firstUnusable, err)
	}
	certificates = slices.DeleteFunc(certificates, func(c *x509.Certificate) bool { return slices.ContainsFunc(rejected, c.Equal) })
	if len(certificates) == 0 {
		return nil, cmp.Or(firstUnusable, fmt.Errorf("%s has no PEM certificate", path))
	}
	return certificates, nil
}

var (
	errDamaged  = errors.New("it is damaged, or is no certificate")
	errRejected = errors.New("its trust settings do not allow this use")
)

// envelope is the outline of every certificate.
type envelope struct {
	Raw     asn1.RawContent
	Content struct {
		Version                                   asn1.RawValue `asn1:"optional,explicit,tag:0"`
		Serial                                    asn1.RawValue
		Algorithm, Issuer, Validity, Subject, Key struct{}
	}
	Algorithm struct{}
	Signature asn1.BitString
}

// trustSettings follow the certificate in OpenSSL's TRUSTED CERTIFICATE.
type trustSettings struct {
	Trusted  []asn1.ObjectIdentifier `asn1:"optional"`
	Rejected []asn1.ObjectIdentifier `asn1:"optional,tag:0"`
}

func (s trustSettings) allow(p Purpose) bool {
	covers := func(id asn1.ObjectIdentifier) bool {
		return Purpose(id.String()) == p || Purpose(id.String()) == forAnything
	}
	return !slices.ContainsFunc(s.Rejected, covers) && (s.Trusted == nil || slices.ContainsFunc(s.Trusted, covers))
}

// parseAuthority returns the certificate with errRejected too.
func parseAuthority(der []byte, p Purpose) (*x509.Certificate, error) {
	var certificate envelope
	var settings trustSettings
	rest, err := asn1.Unmarshal(der, &certificate)
	if err == nil && len(rest) > 0 {
		rest, err = asn1.Unmarshal(rest, &settings)
	}
	if err != nil || len(rest) > 0 || !isWhole(der) {
		return nil, errDamaged
	}
	parsed, err := x509.ParseCertificate(certificate.Raw)
	if err == nil && !settings.allow(p) {
		err = errRejected
	}
	return parsed, err
}

// isWhole reports whether some bytes are a series of DER values, and so are the contents of each that has parts.
func isWhole(der []byte) bool {
	for len(der) > 0 {
		var v asn1.RawValue
		var err error
		if der, err = asn1.Unmarshal(der, &v); err != nil || v.IsCompound && !isWhole(v.Bytes) {
			return false
		}
	}
	return true
}
