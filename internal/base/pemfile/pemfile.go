// Package pemfile reads users' certificates and keys. Unlike the standard library, it refuses a file that is damaged in any part.
package pemfile

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/drover-mq/drover/internal/base/text"
)

// Blocks returns every block of a file, which must have one. Text between blocks is a comment.
func Blocks(path string) ([]*pem.Block, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, err := text.Decode(path, saved)
	if err != nil {
		return nil, cmp.Or(explainBinary(path, saved), err)
	}
	var blocks []*pem.Block
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	switch meant := max(bytes.Count(content, []byte("--BEGIN ")), bytes.Count(content, []byte("--END "))); {
	case meant == 0:
		return nil, fmt.Errorf("%s has no PEM certificate or key", path)
	case meant > len(blocks):
		return nil, fmt.Errorf("%s has %d PEM blocks, of which %d are damaged: each needs its BEGIN and END on lines of their own, and only base64 between them",
			path, meant, meant-len(blocks))
	}
	return blocks, nil
}

// Trust adds some authorities to a pool, and returns that.
func Trust(pool *x509.CertPool, authorities []*x509.Certificate) *x509.CertPool {
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return pool
}

// KeyPair returns a chain of certificates with its private key.
func KeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	chain, chainErr := normalized(certificatePath)
	key, keyErr := normalized(keyPath)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return pair, cmp.Or(explainPassphrase(keyPath, key), explainOrder(certificatePath, chain, key), err)
	}
	return pair, nil
}

func normalized(path string) ([]byte, error) {
	blocks, err := Blocks(path)
	var content []byte
	for _, block := range blocks {
		content = append(content, pem.EncodeToMemory(block)...)
	}
	return content, err
}
