package hostmemory

import (
	"os"
	"path/filepath"
	"testing"

	"ringstore/internal/testing/testutil"
)

func createMemoryDirectory(t *testing.T) string {
	path := testutil.MustSucceed(os.MkdirTemp("/dev/shm", "hostmemory-test"))
	t.Cleanup(func() { testutil.RequireNoError(t, os.RemoveAll(path)) })
	return path
}

func openRecord(path, ownerPath string) *Record {
	return testutil.MustSucceed(testutil.MustSucceed(OpenDirectory(path, ownerPath)).OpenRecord("record"))
}

func requireStoredValue(t *testing.T, path, ownerPath string, expected Value) {
	t.Helper()
	record := openRecord(path, ownerPath)
	defer record.Close()
	if value := record.Load(); value != expected {
		t.Fatalf("value=%v, expected %v", value, expected)
	}
}

func TestRecordOpensOnlyAfterItsWriterHasClosedIt(t *testing.T) {
	path, ownerPath := createMemoryDirectory(t), t.TempDir()
	record := openRecord(path, ownerPath)
	testutil.RequireNoError(t, record.Store(Value{7}))
	directory := testutil.MustSucceed(OpenDirectory(path, ownerPath))
	if _, err := directory.OpenRecord("record"); err == nil {
		t.Fatal("the record opened twice")
	}
	testutil.RequireNoError(t, record.Close())
	requireStoredValue(t, path, t.TempDir(), Value{})
	requireStoredValue(t, path, ownerPath, Value{7})
	testutil.RequireNoError(t, RemoveRecords(path, ownerPath))
	requireStoredValue(t, path, ownerPath, Value{})
}

// The path of an owner in another container does not exist for the caller.
func TestRecordOfCrashedOwnerSurvivesOtherOwners(t *testing.T) {
	path, ownerPath, otherPath := createMemoryDirectory(t), filepath.Join(t.TempDir(), "absent"), t.TempDir()
	record := openRecord(path, ownerPath)
	testutil.RequireNoError(t, record.Store(Value{7}))
	testutil.RequireNoError(t, record.Close())
	requireStoredValue(t, path, otherPath, Value{})
	testutil.RequireNoError(t, RemoveRecords(path, otherPath))
	requireStoredValue(t, path, ownerPath, Value{7})
}

func TestRemoveRecordsKeepsOpenRecord(t *testing.T) {
	path, ownerPath := createMemoryDirectory(t), t.TempDir()
	record := openRecord(path, ownerPath)
	testutil.RequireNoError(t, record.Store(Value{7}))
	testutil.RequireNoError(t, RemoveRecords(path, ownerPath))
	testutil.RequireNoError(t, record.Close())
	requireStoredValue(t, path, ownerPath, Value{7})
}

func TestOpenDirectoryRefusesUnsafeDirectories(t *testing.T) {
	shared, link := createMemoryDirectory(t), filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, os.Chmod(shared, 0o777))
	testutil.RequireNoError(t, os.Symlink(createMemoryDirectory(t), link))
	for _, path := range []string{shared, link} {
		if _, err := OpenDirectory(path, t.TempDir()); err == nil {
			t.Errorf("path=%q opened", path)
		}
	}
	if checkVolatile("/proc") == nil {
		t.Error("a filesystem other than tmpfs passed as volatile")
	}
}
