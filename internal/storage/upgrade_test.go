package storage

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"ringstore/internal/testing/testutil"
)

// loadFormat3Devices returns states that release 20e8039 left while it ran workloadBatches: three during the sync
// of a frame, two of them torn, one during the creation of a segment, and last one after Close.
func loadFormat3Devices(t *testing.T) (points []crashPoint) {
	archive := testutil.MustSucceed(zip.OpenReader("testdata/format3.zip"))
	defer archive.Close()
	for _, root := range testutil.MustSucceed(fs.ReadDir(archive, ".")) {
		point := crashPoint{description: root.Name(), filesystem: newFaultFS()}
		testutil.MustSucceed(fmt.Sscanf(root.Name(), "%d-acknowledged-%d", new(int), &point.acknowledgedCount))
		files := testutil.MustSucceed(fs.Sub(archive, root.Name()))
		testutil.RequireNoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || name == "." {
				return err
			}
			node := newDirectoryInode()
			if !entry.IsDir() {
				data := testutil.MustSucceed(fs.ReadFile(files, name))
				node = &inode{data: data, durableData: bytes.Clone(data)}
			}
			return point.filesystem.changeParent("/"+name, directoryChange{path.Base(name): node})
		}))
		point.filesystem.root.losePower(selectAll)
		points = append(points, point)
	}
	return points
}

func TestFormat3OpensWholeAfterPowerLossAtEveryCallOfUpgrade(t *testing.T) {
	for _, start := range loadFormat3Devices(t) {
		points, err := start.recordCrashPoints(verifyRecovery)
		testutil.RequireNoError(t, err)
		identity := start.filesystem.findInode(path.Join(testDirectory, identityName)).data
		if !bytes.Contains(identity, []byte(`"format_version":4`)) {
			t.Errorf("%s: identity=%s, expected the version that the previous release refuses", start.description, identity)
		}
		runCases(t, len(points), func(i int) error {
			return errors.Join(points[i].verifyRestarts(2), points[i].losePower(selectRandomly(i)).verifyRestarts(1))
		})
	}
}

func TestFormat3OpensReadOnly(t *testing.T) {
	points := loadFormat3Devices(t)
	filesystem := points[len(points)-1].filesystem
	filesystem.intercept = func(call, name string) error { return fmt.Errorf("a read-only device called %s on %s", call, name) }
	options := buildFaultOptions(filesystem)
	options.ReadOnly = true
	device := openDevice(t, options)
	expectContents(t, device, expectedContents[len(workloadBatches)])
	testutil.RequireNoError(t, device.Close())
}

// Format 3 recorded no file sizes, so the upgrade must not adopt those that it finds.
func TestDamageBeforeOrAfterUpgradeIsReported(t *testing.T) {
	points := loadFormat3Devices(t)
	original := points[len(points)-1].filesystem
	upgraded := original.clone()
	var acknowledgedCount atomic.Uint64
	testutil.RequireNoError(t, verifyRecovery(upgraded, &acknowledgedCount))
	for _, filesystem := range []*faultFS{original, upgraded} {
		for _, name := range listFiles(filesystem) {
			if !strings.HasSuffix(name, segmentSuffix) && !strings.Contains(name, blobDirectoryName) {
				continue
			}
			for _, change := range []func([]byte) []byte{nil, func(data []byte) []byte { return data[:len(data)/8] }} {
				if _, err := openDamagedDevice(damageFile(filesystem, name, change)); err != nil {
					t.Errorf("file=%s is_upgraded=%t is_removed=%t: %v", name, filesystem == upgraded, change == nil, err)
				}
			}
		}
	}
}
