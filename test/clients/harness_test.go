//go:build clients

// Package clients_test runs third-party S3 clients, with their default settings, against a real cluster.
// The programs in .ci/tools.txt must be on PATH. With -short, it runs two of the four combinations of scheme and policy.
package clients_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

const (
	commandTimeout = 5 * time.Minute
	// inputDirectory and outputDirectory are relative to the working directory of a fixture.
	inputDirectory  = "input/"
	outputDirectory = "output/"
	largeFileName   = "master.bin"
	// defaultLargeSize exceeds the multipart thresholds of all clients but those in largeSizes.
	defaultLargeSize = 17<<20 + 1
)

// largeSizes replaces defaultLargeSize, except with -short.
var largeSizes = map[string]int{"s5cmd": 51 << 20, "mc": 65 << 20, "rclone": 201 << 20}

func TestClients(t *testing.T) {
	certificatePath, keyPath := writeCertificate(t)
	cluster := devclustertest.Start(t, devcluster.Options{PartitionCount: 64, EditConfig: func(name string, file config.File) {
		if node, isNode := file.(*config.Node); isNode && name == "node-1" {
			node.TLSCertificatePath, node.TLSKeyPath = certificatePath, keyPath
		}
	}}).Describe()
	combinations := []struct{ scheme, address, bucket string }{
		{"http", cluster.Endpoints[0], devcluster.HotBucket}, {"https", cluster.Endpoints[1], devcluster.ColdBucket},
		{"http", cluster.Endpoints[0], devcluster.ColdBucket}, {"https", cluster.Endpoints[1], devcluster.HotBucket},
	}
	if testing.Short() {
		combinations = combinations[:2]
	}
	for name, run := range clientTests {
		for _, combination := range combinations {
			t.Run(name+"/"+combination.scheme+"/"+combination.bucket, func(t *testing.T) {
				t.Parallel()
				f := &fixture{
					T: t, cluster: cluster, directory: t.TempDir(), certificatePath: certificatePath,
					scheme: combination.scheme, address: combination.address, path: combination.bucket + "/" + name + "-" + combination.scheme,
				}
				f.writeInputFiles(name)
				testutil.RequireNoError(t, os.Mkdir(filepath.Join(f.directory, outputDirectory), 0o700))
				run(f)
			})
		}
	}
}

// writeCertificate writes a certificate for 127.0.0.1 that is its own authority.
func writeCertificate(t *testing.T) (certificatePath, keyPath string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testutil.RequireNoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "127.0.0.1"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	testutil.RequireNoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	testutil.RequireNoError(t, err)
	certificatePath, keyPath = filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	writeFile(t, certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
	writeFile(t, keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	return certificatePath, keyPath
}

func writeFile(t *testing.T, path string, content []byte) {
	testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

func (f *fixture) writeInputFiles(clientName string) {
	sizes := map[string]int{
		"empty": 0, "one": 1, "reel 1/a b+c=d&é%41.txt": 4096, "reel 1/proxies/proxy.bin": 1<<20 + 1, largeFileName: defaultLargeSize,
	}
	if size, found := largeSizes[clientName]; found && !testing.Short() {
		sizes[largeFileName] = size
	}
	for name, size := range sizes {
		content := make([]byte, size)
		rand.Read(content)
		writeFile(f.T, filepath.Join(f.directory, inputDirectory, name), content)
	}
}

// fixture is the working directory of one client, and its key prefix on one gateway.
type fixture struct {
	*testing.T
	cluster                    devcluster.Description
	directory, certificatePath string
	scheme, address            string
	// path has the form BUCKET/PREFIX.
	path string
	// environment holds the variables that only this client reads.
	environment []string
}

func (f *fixture) endpoint() string { return f.scheme + "://" + f.address }

// formatURL returns the s3:// URL of name below f.path.
func (f *fixture) formatURL(name string) string { return "s3://" + f.path + "/" + name }

// runProgram inherits only PATH, so no proxy, profile or credentials of the user apply.
func (f *fixture) runProgram(name string, arguments ...string) (stdout, stderr string) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), commandTimeout)
	defer cancel()
	var output, errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, name, arguments...)
	command.Dir, command.Stdout, command.Stderr = f.directory, &output, &errorOutput
	command.Env = append([]string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + f.directory, "LANG=C.UTF-8", "SSL_CERT_FILE=" + f.certificatePath,
		"AWS_ACCESS_KEY_ID=" + f.cluster.AccessKey, "AWS_SECRET_ACCESS_KEY=" + f.cluster.SecretKey,
		"AWS_REGION=" + f.cluster.Region, "AWS_DEFAULT_REGION=" + f.cluster.Region, "AWS_ENDPOINT_URL=" + f.endpoint(),
		// These turn off the instance metadata lookup and mc's update check. The other clients check only on request.
		"AWS_EC2_METADATA_DISABLED=true", "MC_UPDATE=off", "MINIO_UPDATE=off",
	}, f.environment...)
	if err := command.Run(); err != nil {
		f.Fatalf("%v: %v\n%.4000s\n%.8000s", command, err, &output, &errorOutput)
	}
	return output.String(), errorOutput.String()
}

// bindProgram returns a function that runs name with options and further arguments, and returns its stdout.
func (f *fixture) bindProgram(name string, options ...string) func(arguments ...string) string {
	return func(arguments ...string) string {
		f.Helper()
		stdout, _ := f.runProgram(name, slices.Concat(options, arguments)...)
		return stdout
	}
}

func (f *fixture) hashFiles(directory string) map[string]string {
	files, digests := os.DirFS(filepath.Join(f.directory, directory)), map[string]string{}
	testutil.RequireNoError(f.T, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, path)
		digests[path] = fmt.Sprintf("%x", sha256.Sum256(content))
		return err
	}))
	return digests
}

// checkDownload compares directory with inputDirectory.
func (f *fixture) checkDownload(directory string) {
	f.Helper()
	if actual, expected := f.hashFiles(directory), f.hashFiles(inputDirectory); !maps.Equal(actual, expected) {
		f.Fatalf("downloaded digests=%q, expected %q", actual, expected)
	}
}

func (f *fixture) checkEmpty(description, output string) {
	f.Helper()
	if output != "" {
		f.Errorf("%s printed %q, expected no output", description, output)
	}
}
