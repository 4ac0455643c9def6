package oauth

import (
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

type signingKey struct {
	jose.JSONWebKey
	thumbprint string
}

func newSigningKey(key jose.JSONWebKey) (signingKey, error) {
	if !key.IsPublic() {
		return signingKey{}, errors.New("it is not a public key for signatures")
	}
	thumbprint, err := key.Thumbprint(crypto.SHA256)
	return signingKey{key, string(thumbprint)}, err
}

// listedKey has the members of a provider's key that decide what it verifies. The library would also judge the
// others, such as x5c and x5t, which real providers get wrong.
type listedKey struct {
	Type       string   `json:"kty"`
	ID         string   `json:"kid"`
	Algorithm  string   `json:"alg"`
	Use        string   `json:"use"`
	Operations []string `json:"key_ops,omitempty"`
	Curve      string   `json:"crv,omitempty"`
	N          string   `json:"n,omitempty"`
	E          string   `json:"e,omitempty"`
	X          string   `json:"x,omitempty"`
	Y          string   `json:"y,omitempty"`
	Private    string   `json:"d,omitempty"`
}

// readKeySet returns the keys that can verify a token, and by their IDs why the others cannot.
func readKeySet(set []json.RawMessage) (keys []signingKey, unusable map[string]string) {
	unusable = map[string]string{}
	for _, encoded := range set {
		var listed listedKey
		if key, err := listed.read(encoded); err != nil {
			unusable[listed.ID] = fmt.Sprintf("%.200s", err)
		} else {
			keys = append(keys, key)
		}
	}
	return keys, unusable
}

func (k *listedKey) read(encoded []byte) (signingKey, error) {
	switch err := json.Unmarshal(encoded, k); {
	case err != nil:
		return signingKey{}, err
	case k.Private != "":
		return signingKey{}, errors.New("its private part is published")
	case k.Use == "enc" || len(k.Operations) > 0 && !slices.Contains(k.Operations, "verify") && !slices.Contains(k.Operations, "sign"):
		return signingKey{}, errors.New("it is not meant for signatures")
	}
	for _, number := range []*string{&k.N, &k.E, &k.X, &k.Y} {
		*number = strings.TrimRight(*number, "=")
	}
	var key jose.JSONWebKey
	encoded, _ = json.Marshal(k) // It has only strings.
	if err := key.UnmarshalJSON(encoded); err != nil {
		return signingKey{}, err
	}
	return newSigningKey(key)
}
