package cluster

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"time"
)

// Scheme returns a URL's scheme, with an "s" if the nodes speak TLS.
func (c *Cluster) Scheme(plain string) string {
	if c.TLS {
		return plain + "s"
	}
	return plain
}

// certificatePath has the certificate and its key.
func (c *Cluster) certificatePath() string { return filepath.Join(c.Dir, "certificate.pem") }

// writeCertificate makes one for the first nodesPerNet nodes. It uses RSA, whose handshakes cost a server the most.
func (c *Cluster) writeCertificate() error {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		return err
	}
	template := &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0)}
	for i := range nodesPerNet {
		template.IPAddresses = append(template.IPAddresses, net.ParseIP(c.ip(i)))
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})...)
	return os.WriteFile(c.certificatePath(), text, 0o600)
}
