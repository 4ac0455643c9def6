package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"

	"golang.org/x/crypto/argon2"
)

// Secrets are what a node knows. It proves that it holds Own, and accepts a peer that proves
// either. So a secret can be replaced in three rounds, in each of which old and new nodes agree.
type Secrets struct {
	Own   []byte
	Other []byte // may be empty
}

// keyring is what is derived from Secrets. Every node derives the same key from a secret.
//
// Whoever sees that key, or a signature by it, can test guesses of the secret offline. So a
// listener's certificate has a key of no meaning, and the dialer's has the derived one. Only
// once it has accepted that does the listener prove its own, by signing the TLS session.
// Nothing but the key in a certificate is looked at, so names and clocks do not matter.
type keyring struct {
	key                ed25519.PrivateKey
	accepted           []ed25519.PublicKey
	dialing, listening *tls.Config
}

// deriveKey is slow on purpose, since a dialer shows its key to whoever has a node's address.
func deriveKey(secret []byte) (ed25519.PrivateKey, error) {
	if len(secret) == 0 {
		return nil, errors.New("the cluster secret is empty")
	}
	const passes, memoryKiB = 2, 19 << 10 // as OWASP recommends for Argon2id
	return ed25519.NewKeyFromSeed(argon2.IDKey(secret, []byte("drover peer key 2"), passes, memoryKiB, 1, ed25519.SeedSize)), nil
}

func newKeyring(s Secrets) (*keyring, error) {
	key, err := deriveKey(s.Own)
	if err != nil {
		return nil, err
	}
	k := &keyring{key: key, accepted: []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}}
	if len(s.Other) > 0 {
		other, err := deriveKey(s.Other)
		if err != nil {
			return nil, err
		}
		k.accepted = append(k.accepted, other.Public().(ed25519.PublicKey))
	}
	_, meaningless, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	if k.listening, err = configWith(meaningless); err != nil {
		return nil, err
	}
	k.listening.ClientAuth, k.listening.VerifyConnection = tls.RequireAnyClientCert, k.verify
	k.dialing, err = configWith(key)
	return k, err
}

func configWith(key ed25519.PrivateKey) (*tls.Config, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		InsecureSkipVerify:          true, // The dialer asks for a signature instead.
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, err
}

// sessionName is the same at both ends of one TLS session, and in no other (RFC 8446, 7.5).
func sessionName(c *tls.Conn) []byte {
	state := c.ConnectionState()
	name, err := state.ExportKeyingMaterial("EXPORTER-drover-listener", nil, 32)
	if err != nil {
		panic(err) // It cannot fail after a handshake of TLS 1.3.
	}
	return name
}

func (k *keyring) sign(c *tls.Conn) []byte { return ed25519.Sign(k.key, sessionName(c)) }

// signer authenticates a listener. It returns the accepted key that has signed the session, or nil.
func (k *keyring) signer(c *tls.Conn, signature []byte) ed25519.PublicKey {
	for _, key := range k.accepted {
		if ed25519.Verify(key, sessionName(c), signature) {
			return key
		}
	}
	return nil
}

// verify authenticates a dialer.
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
	t.setKeys(k)
	return nil
}

func (t *Transport) setKeys(k *keyring) {
	t.keys.Store(k)
	t.inMu.Lock()
	defer t.inMu.Unlock()
	for c, hangUp := range t.authenticated {
		if !k.accepts(c.key) {
			hangUp()
		}
	}
	for _, sharer := range t.sharers {
		sharer.setKeys(k)
	}
}

// proof is how a connection's peer was authenticated.
type proof struct{ key crypto.PublicKey }

// track has a connection hung up when its peer's secret is withdrawn, until untrack is called.
func (t *Transport) track(peerKey crypto.PublicKey, hangUp func()) (untrack func()) {
	p := &proof{peerKey}
	t.inMu.Lock()
	defer t.inMu.Unlock()
	t.authenticated[p] = hangUp
	if !t.keys.Load().accepts(p.key) { // It was withdrawn during the handshake.
		hangUp()
	}
	return func() {
		t.inMu.Lock()
		defer t.inMu.Unlock()
		delete(t.authenticated, p)
	}
}
