package verbatim

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/rabbitmq/amqp091-go"
)

func TestTheURLsCertificateIsAddedToAGivenConfiguration(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	key, _ := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	path := filepath.Join(t.TempDir(), "client.pem")
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	if err := os.WriteFile(path, both, 0o600); err != nil {
		t.Fatal(err)
	}
	given := &tls.Config{RootCAs: x509.NewCertPool()}
	config, err := TLSConfig(amqp091.URI{Scheme: "amqps", Host: "host", ServerName: "name", CertFile: path, KeyFile: path}, given)
	if err != nil || len(config.Certificates) != 1 || config.RootCAs != given.RootCAs || config.ServerName != "name" {
		t.Errorf("it is %+v: %v", config, err)
	}
}
