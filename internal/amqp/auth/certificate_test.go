package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"testing"
)

// The distinguished name is the one that RabbitMQ 4.0.5 logged for such a certificate.
func TestNamesInACertificate(t *testing.T) {
	attribute := func(value string, id ...int) pkix.AttributeTypeAndValue {
		return pkix.AttributeTypeAndValue{Type: id, Value: value}
	}
	subject, err := asn1.Marshal(pkix.RDNSequence{
		{attribute("org", 0, 9, 2342, 19200300, 100, 1, 25)}, {attribute("example", 0, 9, 2342, 19200300, 100, 1, 25)},
		{attribute("DE", 2, 5, 4, 6)}, {attribute("Müller, Sons~", 2, 5, 4, 10)},
		{attribute("a", 2, 5, 4, 11), attribute("u1", 0, 9, 2342, 19200300, 100, 1, 1)},
		{attribute("123", 2, 5, 4, 17)}, {attribute("a@b.c", 1, 2, 840, 113549, 1, 9, 1)},
		{attribute("#ann ", 2, 5, 4, 3)}, {attribute("two", 2, 5, 4, 3)},
	})
	if err != nil {
		t.Fatal(err)
	}
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{RawSubject: subject, DNSNames: []string{"a.example", "b.example"}, EmailAddresses: []string{"ann@example.org"}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		t.Fatal(err)
	}
	for field, want := range map[string]string{
		"dn": `CN=two,CN=\#ann\ ,EMAILADDRESS=a@b.c,2.5.4.17=123,OU=a+UID=u1,O=M\C3\BCller\, Sons\7E,C=DE,DC=example,DC=org`,
		"cn": "#ann ,two", "san-dns": "a.example", "san-dns:1": "b.example", "san-dns:2": "", "san-email": "ann@example.org", "san-uri": "",
	} {
		source, err := ParseNameSource(field)
		if err != nil {
			t.Fatal(err)
		}
		if got := source(certificate); got != want {
			t.Errorf("%s gives %q, want %q", field, got, want)
		}
	}
	for _, field := range []string{"", "san", "cn:1", "san-dns:", "san-dns:-1"} {
		if _, err := ParseNameSource(field); err == nil {
			t.Errorf("%q was accepted", field)
		}
	}
}
