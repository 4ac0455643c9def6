package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/text"
)

const (
	secretBytesMin = 16
	// smallFileBytesMax bounds a secret or a password, in case the path is /dev/urandom.
	smallFileBytesMax = 4096
	makeSecret        = "Make one with `(umask 077; head -c 32 /dev/urandom | base64 > FILE)`, and copy that file to every node"
)

// readSecret ignores space at either end, so that an editor's newline does not split a cluster.
// The rest is taken as bytes and not as text: a secret may be binary, and every release must derive the same keys from it.
func readSecret(path string) ([]byte, error) {
	secret, err := readSmallFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster secret: %w. %s", err, makeSecret)
	}
	if secret = bytes.TrimSpace(secret); len(secret) < secretBytesMin {
		return nil, fmt.Errorf("the cluster secret in %s has %d bytes, and needs at least %d. %s", path, len(secret), secretBytesMin, makeSecret)
	}
	return secret, nil
}

// readPassword reads a file, or standard input for "-". The password is its one line that is not blank.
func readPassword(path string, stdin io.Reader) (string, error) {
	var saved []byte
	var err error
	if path == "-" {
		saved, err = readSmall(stdin)
	} else {
		saved, err = readSmallFile(path)
	}
	if err == nil {
		saved, err = text.Decode(path, saved)
	}
	if err != nil {
		return "", fmt.Errorf("cannot read the password: %w", err)
	}
	lines := strings.FieldsFunc(string(saved), func(c rune) bool { return c == '\r' || c == '\n' })
	switch lines = slices.DeleteFunc(lines, func(line string) bool { return strings.TrimSpace(line) == "" }); len(lines) {
	case 0:
		return "", fmt.Errorf("the password file %s is empty. Put the password in it, on one line", path)
	case 1:
		return lines[0], nil
	}
	return "", fmt.Errorf("the password file %s has %d lines. Put only the password in it, on one line", path, len(lines))
}

func readSmallFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return readSmall(f)
}

func readSmall(r io.Reader) ([]byte, error) {
	saved, err := io.ReadAll(io.LimitReader(r, smallFileBytesMax+1))
	if len(saved) > smallFileBytesMax {
		return nil, fmt.Errorf("it is longer than %d bytes", smallFileBytesMax)
	}
	return saved, err
}
