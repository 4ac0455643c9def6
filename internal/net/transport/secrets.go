package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"
)

// Secrets are what a node knows. It proves that it holds Own, and accepts a peer that proves
// either. So a secret can be replaced in three rounds, in each of which old and new nodes agree.
type Secrets struct {
	Own   []byte
	Other []byte // may be empty
}

// keyring is what is derived from Secrets.
type keyring struct {
	config   *tls.Config
	accepted []ed25519.PublicKey
}

func deriveKey(secret []byte) (ed25519.PrivateKey, error) {
	if len(secret) == 0 {
		return nil, errors.New("the cluster secret is empty")
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "drover peer key 1", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// newKeyring serves both ends. Every node derives the same key from a secret,
// and accepts only a peer that proves it has that key. Nothing else in a
// certificate is looked at, so names and clocks do not matter.
func newKeyring(s Secrets) (*keyring, error) {
	key, err := deriveKey(s.Own)
	if err != nil {
		return nil, err
	}
	k := &keyring{accepted: []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}}
	if len(s.Other) > 0 {
		other, err := deriveKey(s.Other)
		if err != nil {
			return nil, err
		}
		k.accepted = append(k.accepted, other.Public().(ed25519.PublicKey))
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	k.config = &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection does it instead.
		VerifyConnection:            k.verify,
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	return k, nil
}

func (k *keyring) verify(s tls.ConnectionState) error {
	if len(s.PeerCertificates) == 0 || !k.accepts(s.PeerCertificates[0].PublicKey) {
		return ErrWrongSecret
	}
	return nil
}

func (k *keyring) accepts(key any) bool {
	return slices.ContainsFunc(k.accepted, func(accepted ed25519.PublicKey) bool { return accepted.Equal(key) })
}

// SetSecrets replaces the secrets. Links that were opened under one that is no longer
// accepted are closed, and their senders dial again.
func (t *Transport) SetSecrets(s Secrets) error {
	k, err := newKeyring(s)
	if err != nil {
		return err
	}
	t.keys.Store(k)
	t.inMu.Lock()
	defer t.inMu.Unlock()
	for c, hangUp := range t.authenticated {
		if k.verify(c.state) != nil {
			hangUp()
		}
	}
	return nil
}

// proof is how a connection's peer was authenticated.
type proof struct{ state tls.ConnectionState }

// track has a connection hung up when its peer's secret is withdrawn, until untrack is called.
func (t *Transport) track(c *tls.Conn, hangUp func()) (untrack func()) {
	p := &proof{c.ConnectionState()}
	t.inMu.Lock()
	defer t.inMu.Unlock()
	t.authenticated[p] = hangUp
	if t.keys.Load().verify(p.state) != nil { // It was withdrawn during the handshake.
		hangUp()
	}
	return func() {
		t.inMu.Lock()
		defer t.inMu.Unlock()
		delete(t.authenticated, p)
	}
}
