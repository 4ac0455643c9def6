package rawcopy

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A block ends with a checksum of the rest of it.
	blockBytes = 4096
	// checkedStreams is how many connections share one checked copy. One would keep only one core busy at each end.
	checkedStreams = 2
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errChecksum = errors.New("a block has the wrong checksum")
)

// SendChecked is Send with the costs that no move can avoid: it reads files that are not in the kernel's cache, and encrypts
// them, and the receiver checks each block. It first writes those files under dir, which is not timed.
func SendChecked(ctx context.Context, dir string, copies []Copy) (time.Duration, error) {
	scratch, err := os.MkdirTemp(dir, "raw-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(scratch)
	var streams []stream
	for _, c := range copies {
		for range checkedStreams {
			f, err := writeSource(scratch, c.Bytes/checkedStreams)
			if err != nil {
				return 0, err
			}
			defer f.Close()
			streams = append(streams, stream{c.To, checked, func(to net.Conn) error { return sendFile(to, f) }})
		}
	}
	return sendAll(ctx, streams)
}

// writeSource returns a synced file of sound blocks, of at least some size.
func writeSource(dir string, bytes int64) (*os.File, error) {
	f, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, err
	}
	blocks := make([]byte, bufferBytes)
	rand.Read(blocks)
	for block := range slices.Chunk(blocks, blockBytes) {
		binary.LittleEndian.PutUint32(block[blockBytes-crc32.Size:], checksum(block))
	}
	for left := (bytes + blockBytes - 1) / blockBytes * blockBytes; left > 0 && err == nil; left -= bufferBytes {
		_, err = f.Write(blocks[:min(left, bufferBytes)])
	}
	if err = errors.Join(err, f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func checksum(block []byte) uint32 { return crc32.Checksum(block[:blockBytes-crc32.Size], castagnoli) }

func sendFile(conn net.Conn, f *os.File) error {
	under := newBuffered(conn)
	secure := tls.Client(under, &tls.Config{InsecureSkipVerify: true}) // The bytes are noise, and only the cost of encrypting them matters.
	buffer := make([]byte, bufferBytes)
	for at := int64(0); ; at += bufferBytes {
		n, readErr := f.ReadAt(buffer, at)
		if _, err := secure.Write(buffer[:n]); err != nil {
			return err
		}
		if readErr == io.EOF {
			return under.out.Flush()
		} else if readErr != nil {
			return readErr
		}
	}
}

// receiveChecked copies blocks to a file until the connection ends.
func receiveChecked(conn net.Conn, to *os.File) error {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private)
	if err != nil {
		return err
	}
	secure := tls.Server(newBuffered(conn), &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}, SessionTicketsDisabled: true,
	})
	buffer := make([]byte, bufferBytes)
	for {
		n, readErr := io.ReadFull(secure, buffer)
		for block := range slices.Chunk(buffer[:n], blockBytes) {
			if len(block) < blockBytes || binary.LittleEndian.Uint32(block[blockBytes-crc32.Size:]) != checksum(block) {
				return errChecksum
			}
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return err
		}
		if readErr == io.EOF || readErr == io.ErrUnexpectedEOF {
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}

// buffered saves TLS a system call for each of its records. A read first sends all that was written.
type buffered struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
}

func newBuffered(c net.Conn) buffered {
	return buffered{c, bufio.NewReaderSize(c, bufferBytes/4), bufio.NewWriterSize(c, bufferBytes/4)}
}

func (b buffered) Write(p []byte) (int, error) { return b.out.Write(p) }

func (b buffered) Read(p []byte) (int, error) {
	if err := b.out.Flush(); err != nil {
		return 0, err
	}
	return b.in.Read(p)
}
