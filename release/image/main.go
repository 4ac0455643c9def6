// Image writes an OCI archive with one image for each ARCH=BINARY argument. An image
// holds the static binary and an empty data directory, and has no base.
package main

import (
	"archive/tar"
	"bytes"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// user is the conventional ID of "nonroot". The Kubernetes example names it too.
const user = 65532

var (
	version = flag.String("version", "", "the version of the binaries")
	commit  = flag.String("commit", "", "their commit")
	seconds = flag.Int64("time", 0, "the Unix time that all files get")
	output  = flag.String("o", "", "the archive to write")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	var index v1.ImageIndex = empty.Index
	for _, arg := range flag.Args() {
		arch, binary, _ := strings.Cut(arg, "=")
		image, err := newImage(arch, binary)
		if err != nil {
			return err
		}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: arch}}})
	}
	dir, err := os.MkdirTemp("", "drover-image-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	path, err := layout.Write(dir, empty.Index)
	if err != nil {
		return err
	}
	tag := strings.ReplaceAll(*version, "+", "-") // A tag cannot have a plus.
	if err := path.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": tag})); err != nil {
		return err
	}
	files, err := readFiles(os.DirFS(dir))
	if err != nil {
		return err
	}
	archive, err := pack(files)
	if err != nil {
		return err
	}
	return os.WriteFile(*output, archive, 0o644)
}

func newImage(arch, binary string) (v1.Image, error) {
	program, err := os.ReadFile(binary)
	if err != nil {
		return nil, err
	}
	archive, err := pack([]file{
		{name: "data/", mode: 0o700, owner: user},
		{name: "usr/", mode: 0o755},
		{name: "usr/bin/", mode: 0o755},
		{name: "usr/bin/drover", mode: 0o755, content: program},
	})
	if err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive)), nil }
	layer, err := tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	image, err := mutate.ConfigFile(base, &v1.ConfigFile{
		OS: "linux", Architecture: arch, Created: v1.Time{Time: time.Unix(*seconds, 0).UTC()}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User: fmt.Sprint(user, ":", user), Entrypoint: []string{"drover"}, Cmd: []string{"serve"},
			Env:          []string{"PATH=/usr/bin", "DROVER_DATA=/data"},
			Volumes:      map[string]struct{}{"/data": {}},
			ExposedPorts: map[string]struct{}{"5672/tcp": {}, "7672/tcp": {}, "15672/tcp": {}},
			Labels: map[string]string{
				"org.opencontainers.image.source": "https://github.com/drover-mq/drover", "org.opencontainers.image.licenses": "Apache-2.0",
				"org.opencontainers.image.version": *version, "org.opencontainers.image.revision": *commit,
			},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(image, layer)
}

// file is an entry of a tar archive. A name that ends with a slash is a directory's.
type file struct {
	name    string
	mode    int64
	owner   int
	content []byte
}

// readFiles returns the files in the order of their names, with nothing that depends on the machine.
func readFiles(dir fs.FS) (files []file, err error) {
	err = fs.WalkDir(dir, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
		case entry.IsDir():
			files = append(files, file{name: name + "/", mode: 0o755})
		default:
			f := file{name: name, mode: 0o644}
			f.content, err = fs.ReadFile(dir, name)
			files = append(files, f)
		}
		return err
	})
	return files, err
}

func pack(files []file) ([]byte, error) {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, f := range files {
		header := tar.Header{Name: f.name, Mode: f.mode, Uid: f.owner, Gid: f.owner, Size: int64(len(f.content)), ModTime: time.Unix(*seconds, 0)}
		if err := w.WriteHeader(&header); err != nil {
			return nil, err
		}
		if _, err := w.Write(f.content); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return archive.Bytes(), err
}
