package auth

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// NameSource reads a user's name from a client's certificate, which the caller has verified.
// It returns an empty name if the certificate has none.
type NameSource func(*x509.Certificate) string

// ParseNameSource reads "dn", "cn", or one of "san-dns", "san-email" and "san-uri". The
// last three take the first such name, or with a suffix such as ":1", a later one.
func ParseNameSource(text string) (NameSource, error) {
	switch text {
	case "dn":
		return distinguishedName, nil
	case "cn":
		return commonName, nil
	}
	kind, position, hasPosition := strings.Cut(text, ":")
	index, err := strconv.ParseUint(position, 10, 16)
	list := alternativeNames[kind]
	if list == nil || hasPosition && err != nil {
		return nil, fmt.Errorf("%q is not dn, cn, san-dns, san-email or san-uri, or one of the last three with an index such as :1", text)
	}
	return func(c *x509.Certificate) string {
		if names := list(c); int(index) < len(names) {
			return names[index]
		}
		return ""
	}, nil
}

var alternativeNames = map[string]func(*x509.Certificate) []string{
	"san-dns":   func(c *x509.Certificate) []string { return c.DNSNames },
	"san-email": func(c *x509.Certificate) []string { return c.EmailAddresses },
	"san-uri": func(c *x509.Certificate) (names []string) {
		for _, uri := range c.URIs {
			names = append(names, uri.String())
		}
		return names
	},
}

// attributeNames are those that RabbitMQ uses. It writes any other attribute's number.
var attributeNames = map[string]string{
	"2.5.4.3": "CN", "2.5.4.4": "SN", "2.5.4.5": "SERIALNUMBER", "2.5.4.6": "C", "2.5.4.7": "L", "2.5.4.8": "ST",
	"2.5.4.9": "STREET", "2.5.4.10": "O", "2.5.4.11": "OU", "2.5.4.12": "TITLE", "2.5.4.42": "GIVENNAME",
	"2.5.4.43": "INITIALS", "2.5.4.44": "GENERATIONQUALIFIER", "2.5.4.65": "PSEUDONYM",
	"0.9.2342.19200300.100.1.1": "UID", "0.9.2342.19200300.100.1.25": "DC", "1.2.840.113549.1.9.1": "EMAILADDRESS",
}

// commonName joins several with commas, as RabbitMQ does. Subject.CommonName is only the last,
// so a certificate would pass for a user whose name is just a part of what its authority signed.
func commonName(c *x509.Certificate) string {
	var names []string
	for _, a := range c.Subject.Names {
		if attributeNames[a.Type.String()] == "CN" {
			names = append(names, fmt.Sprint(a.Value))
		}
	}
	return strings.Join(names, ",")
}

// distinguishedName spells the subject as RabbitMQ does, so that imported users keep their names.
// Subject.String would put the attributes in an order of its own, and name fewer of them.
func distinguishedName(c *x509.Certificate) string {
	var subject pkix.RDNSequence
	if _, err := asn1.Unmarshal(c.RawSubject, &subject); err != nil {
		return ""
	}
	var parts []string
	for _, set := range slices.Backward(subject) {
		var attributes []string
		for _, a := range set {
			value, isText := a.Value.(string)
			if !isText {
				return "" // To leave it out would give two subjects one name.
			}
			name, known := attributeNames[a.Type.String()]
			if !known {
				name = a.Type.String()
			}
			attributes = append(attributes, name+"="+escapeAttribute(value))
		}
		parts = append(parts, strings.Join(attributes, "+"))
	}
	return strings.Join(parts, ",")
}

// escapeAttribute follows RFC 4514, and like RabbitMQ writes each byte from '~' up in hexadecimal.
func escapeAttribute(value string) string {
	var out strings.Builder
	for i, c := range []byte(value) {
		leads, trails := i == 0 && (c == ' ' || c == '#'), i == len(value)-1 && c == ' '
		switch {
		case leads, trails, strings.IndexByte(`"+,;<>\`, c) >= 0:
			out.Write([]byte{'\\', c})
		case c < ' ' || c >= '~':
			fmt.Fprintf(&out, `\%02X`, c)
		default:
			out.WriteByte(c)
		}
	}
	return out.String()
}
