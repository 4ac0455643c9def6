// Package codec is the product's one decoder of CBOR: for the metadata, for questions between nodes, and for backups.
//
// Invariant: it reads whatever was written. No writer has a bound on the length of a list or of a map, so the
// reader has none but the length of its input. A caller that takes input from outside bounds its bytes.
package codec

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

// AMQP's names and routing keys need not be UTF-8. Clients' tables are coded as bytes, so no type nests deeply.
// The options are constants, so this cannot fail.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()

// Unmarshal decodes data into v, which then does not refer to data.
func Unmarshal(data []byte, v any) error { return decoding.Unmarshal(data, v) }
