package node

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/pemfile"
	"github.com/drover-mq/drover/internal/net/transport"
)

const (
	// expiryNotice is how long before a certificate expires that a warning starts.
	expiryNotice = 14 * 24 * time.Hour
	expiryPeriod = time.Minute
)

// Secrets are the cluster secrets that a node accepts.
type Secrets struct {
	Own, Other []byte
	// Exposed names one of their files if every user of the machine can read it.
	Exposed string
}

// credentials are what SIGHUP reloads. Connections that are open are not disturbed.
type credentials struct {
	certificate  atomic.Pointer[tls.Certificate] // nil without --tls-cert
	clientCAs    atomic.Pointer[x509.CertPool]   // nil without --tls-client-ca
	acceptsOther atomic.Bool
}

func (n *node) readSecrets() (transport.Secrets, error) {
	s, err := n.config.ReadSecrets()
	if err != nil {
		return transport.Secrets{}, err
	}
	n.core.Health.Set(health.SecretExposed, s.Exposed != "", "every user of this machine can read the cluster secret in %s", s.Exposed)
	n.acceptsOther.Store(len(s.Other) > 0)
	return transport.Secrets{Own: s.Own, Other: s.Other}, nil
}

func (n *node) loadCertificate() error {
	if n.config.TLSCert == "" {
		return nil
	}
	certificate, err := pemfile.KeyPair(n.config.TLSCert, n.config.TLSKey)
	if err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	n.certificate.Store(&certificate)
	return nil
}

func (n *node) loadClientCAs() error {
	if n.config.ClientCA == "" {
		return nil
	}
	pool, err := pemfile.Authorities(n.config.ClientCA, pemfile.ForClients)
	if err != nil {
		return fmt.Errorf("--tls-client-ca: %w", err)
	}
	n.clientCAs.Store(pool)
	return nil
}

// tlsConfig returns nil if the node has no certificate.
func (n *node) tlsConfig() *tls.Config {
	if n.certificate.Load() == nil {
		return nil
	}
	latest := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil }
	return &tls.Config{GetCertificate: latest, MinVersion: tls.VersionTLS12}
}

// amqpTLSConfig also asks clients for certificates, if the node has authorities for them.
func (n *node) amqpTLSConfig() *tls.Config {
	if n.clientCAs.Load() == nil {
		return n.tlsConfig()
	}
	latest := func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := n.tlsConfig()
		config.ClientCAs, config.ClientAuth = n.clientCAs.Load(), tls.VerifyClientCertIfGiven
		if n.config.RequireClientCert {
			config.ClientAuth = tls.RequireAndVerifyClientCert
		}
		// Each login is then checked against the authorities of that moment.
		config.SessionTicketsDisabled = true
		return config, nil
	}
	return &tls.Config{GetConfigForClient: latest, MinVersion: tls.VersionTLS12}
}

// keepCredentials reloads on SIGHUP and watches the certificate's expiry, until the node stops.
func (n *node) keepCredentials() {
	ticker := time.NewTicker(expiryPeriod)
	defer ticker.Stop()
	for {
		n.checkExpiry()
		select {
		case <-n.hangUps:
			n.reload()
		case <-ticker.C:
			n.takeRenewal()
		case <-n.alive.Done():
			return
		}
	}
}

// reload keeps whatever it cannot replace.
func (n *node) reload() {
	secrets, err := n.readSecrets()
	if err == nil {
		for _, cell := range n.cells() {
			err = errors.Join(err, cell.peers.SetSecrets(secrets))
		}
	}
	err = errors.Join(err, n.loadCertificate(), n.loadClientCAs())
	n.core.Health.Set(health.ReloadFailed, err != nil, "%v", err)
	if err == nil {
		n.config.Log.Info("reloaded the certificate and the secret", "accepts_other_secret", len(secrets.Other) > 0)
	}
}

// takeRenewal loads the certificate if its files have a sound one that lasts longer. Nothing can send SIGHUP to a pod.
func (n *node) takeRenewal() {
	current := n.certificate.Load()
	if current == nil {
		return
	}
	renewed, err := pemfile.KeyPair(n.config.TLSCert, n.config.TLSKey)
	if err == nil && renewed.Leaf.NotAfter.After(current.Leaf.NotAfter) && renewed.Leaf.NotBefore.Before(time.Now()) && isInLastThird(current.Leaf) {
		n.certificate.Store(&renewed)
		n.config.Log.Info("loaded a renewed certificate", "expires", renewed.Leaf.NotAfter)
	}
}

// isInLastThird is true from the time at which issuers usually renew. Before that, only SIGHUP changes the certificate.
func isInLastThird(c *x509.Certificate) bool {
	return time.Until(c.NotAfter) < c.NotAfter.Sub(c.NotBefore)/3
}

func (n *node) checkExpiry() {
	if certificate := n.certificate.Load(); certificate != nil {
		leaf := certificate.Leaf
		notice := min(expiryNotice, leaf.NotAfter.Sub(leaf.NotBefore)/4) // Some are meant to last only days.
		n.core.Health.Set(health.CertificateExpiring, time.Until(leaf.NotAfter) < notice,
			"the certificate in %s expires at %s", n.config.TLSCert, leaf.NotAfter.UTC().Format(time.RFC3339))
	}
}
