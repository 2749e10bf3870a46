package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestOpenRefusesWrongDirectory(t *testing.T) {
	options := Options{Directory: t.TempDir(), ClusterID: "a", DeviceID: 1, AllowEmpty: true}
	expectRefusal := func(options Options, expectedMessage string) {
		t.Helper()
		if _, err := Open(options); err == nil || !strings.Contains(err.Error(), expectedMessage) ||
			!strings.Contains(err.Error(), options.Directory) {
			t.Fatalf("Open() = %v, expected the directory and %q", err, expectedMessage)
		}
	}
	expectRefusal(Options{Directory: options.Directory}, "mounted")
	expectRefusal(Options{Directory: filepath.Join(options.Directory, "missing")}, "mounted")
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		t.Fatalf("a refused Open created %v", entries)
	}
	device := openDevice(t, options)
	expectRefusal(options, "another process may be using")
	testutil.RequireNoError(t, device.Close())
	expectRefusal(Options{Directory: options.Directory, ClusterID: "b", DeviceID: 1},
		`found cluster_id="a" device_id=1, expected cluster_id="b"`)
	expectRefusal(Options{Directory: options.Directory, ClusterID: "a", DeviceID: 2}, ErrWrongIdentity.Error())
	expectRefusal(Options{Directory: options.Directory, ClusterID: "a", DeviceID: 1, DeviceNonce: 7}, "device_nonce=0, expected 7")
	for _, name := range []string{"log/0000000000000001.log", indexDirectoryName, identityName} {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(options.Directory, name)))
		expectRefusal(options, ErrCorrupt.Error())
	}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(options.Directory, identityName), []byte(`{"format_version": 99}`), 0o600))
	expectRefusal(options, "unsupported format_version=99")
}

func TestPlainCopyOpens(t *testing.T) {
	options := Options{Directory: t.TempDir(), AllowEmpty: true}
	device := openDevice(t, options)
	large := strings.Repeat("large", 200_000)
	testutil.RequireNoError(t, errors.Join(putBlob(device, "small", []byte("data")), putBlob(device, "large", []byte(large)), device.Close()))
	source := os.DirFS(options.Directory)
	testutil.RequireNoError(t, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !entry.Type().IsRegular() {
			t.Errorf("%s has type %v", name, entry.Type())
		}
		return err
	}))
	options.Directory = t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(options.Directory, source))
	device = openDevice(t, options)
	expectContents(t, device, contents{"data small": "data", "data large": large})
	testutil.RequireNoError(t, device.Close())
}

func TestReadOnlyOpenChangesNothing(t *testing.T) {
	filesystem := buildClosedDevice(t)
	filesystem.intercept = func(call, name string) error {
		t.Errorf("a read-only device called %s on %s", call, name)
		return nil
	}
	options := buildFaultOptions(filesystem)
	options.ReadOnly, options.ClusterID = true, ""
	device := openDevice(t, options)
	expectContents(t, device, expectedContents[len(workloadBatches)])
	if err := deleteBlobWithReserve(device, "permanent0"); !errors.Is(err, ErrReadOnly) {
		t.Errorf("Commit() = %v, expected ErrReadOnly", err)
	}
	testutil.RequireNoError(t, device.Close())
}
