package auth

import (
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"strings"

	"golang.org/x/crypto/bcrypt"
)

const (
	// passwordBytesMax is as far as bcrypt reads.
	passwordBytesMax = 72
	// saltBytes is the length of the salt that leads a RabbitMQ hash.
	saltBytes = 4

	rabbitSHA256 = "rabbit_password_hashing_sha256"
	// bcryptAlgorithm names our own hashes in a definitions file. Drover can
	// import them again; RabbitMQ cannot.
	bcryptAlgorithm = "drover_password_hashing_bcrypt"
)

var rabbitDigests = map[string]func() hash.Hash{
	rabbitSHA256:                     sha256.New,
	"rabbit_password_hashing_sha512": sha512.New,
	"rabbit_password_hashing_md5":    md5.New,
}

// HashPassword returns the string to store for a new password.
func HashPassword(password string) (string, error) {
	if !suitsBcrypt(password) {
		return "", fmt.Errorf("a password must have 1 to %d bytes, none of them zero", passwordBytesMax)
	}
	stored, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	return string(stored), err
}

// suitsBcrypt reports whether bcrypt tells a password from all others. It repeats one with a zero byte between, so "a\x00a" is "a" to it.
func suitsBcrypt(password string) bool {
	return password != "" && len(password) <= passwordBytesMax && !strings.Contains(password, "\x00")
}

// ImportHash returns the string to store for the hashing_algorithm and
// password_hash of a definitions file. An empty algorithm is SHA-256. An empty
// hash gives a user who cannot log in.
func ImportHash(algorithm, passwordHash string) (string, error) {
	if passwordHash == "" {
		return "", nil
	}
	raw, err := base64.StdEncoding.DecodeString(passwordHash)
	if err != nil {
		return "", errors.New("the password hash is not base64")
	}
	if algorithm == bcryptAlgorithm {
		// A great cost would let each attempt occupy a core for days.
		if cost, err := bcrypt.Cost(raw); err != nil || cost != bcrypt.DefaultCost {
			return "", fmt.Errorf("the password hash is not bcrypt of cost %d", bcrypt.DefaultCost)
		}
		return string(raw), nil
	}
	if algorithm == "" {
		algorithm = rabbitSHA256
	}
	digest, ok := rabbitDigests[algorithm]
	if !ok {
		return "", fmt.Errorf("unknown hashing algorithm %q", algorithm)
	}
	if len(raw) != saltBytes+digest().Size() {
		return "", fmt.Errorf("the password hash has the wrong length for %s", algorithm)
	}
	return algorithm + ":" + passwordHash, nil
}

// ExportHash undoes ImportHash.
func ExportHash(stored string) (algorithm, passwordHash string) {
	if stored == "" {
		return rabbitSHA256, ""
	}
	if algorithm, passwordHash, imported := strings.Cut(stored, ":"); imported {
		return algorithm, passwordHash
	}
	return bcryptAlgorithm, base64.StdEncoding.EncodeToString([]byte(stored))
}

// IsHashOf reports whether an exported hash is that of a password. It is for tools: a login goes through a Verifier.
func IsHashOf(algorithm, passwordHash, password string) bool {
	stored, err := ImportHash(algorithm, passwordHash)
	return err == nil && matches(stored, password)
}

// costly reports whether a stored hash is one of bcrypt.
func costly(stored string) bool { return stored != "" && !strings.Contains(stored, ":") }

func matches(stored, password string) bool {
	if costly(stored) {
		return suitsBcrypt(password) && bcrypt.CompareHashAndPassword([]byte(stored), []byte(password)) == nil
	}
	algorithm, encoded, _ := strings.Cut(stored, ":")
	return password != "" && matchesRabbit(algorithm, encoded, password)
}

// HasPassword reports whether some password can match a stored hash. RabbitMQ also hashes the empty one, which never logs in.
func HasPassword(stored string) bool {
	algorithm, encoded, _ := strings.Cut(stored, ":")
	return stored != "" && !matchesRabbit(algorithm, encoded, "")
}

// matchesRabbit checks base64(salt + digest(salt + password)).
func matchesRabbit(algorithm, encoded, password string) bool {
	digest, known := rabbitDigests[algorithm]
	raw, err := base64.StdEncoding.DecodeString(encoded)
	if !known || err != nil || len(raw) < saltBytes {
		return false
	}
	h := digest()
	h.Write(raw[:saltBytes])
	h.Write([]byte(password))
	return subtle.ConstantTimeCompare(h.Sum(nil), raw[saltBytes:]) == 1
}
