package storage

import (
	"errors"
	"path"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestVerifyIndexFindsDamageToAnyFileThatOpenReads(t *testing.T) {
	for _, marker := range []string{"/MANIFEST-", "/OPTIONS-", ".sst"} {
		for name, damage := range map[string]func(filesystem *faultFS, filePath string){
			"flipped bit": func(filesystem *faultFS, filePath string) { filesystem.findInode(filePath).data[20] ^= 1 },
			"truncated": func(filesystem *faultFS, filePath string) {
				file := filesystem.findInode(filePath)
				file.data = file.data[:len(file.data)-1]
			},
			"removed": func(filesystem *faultFS, filePath string) {
				delete(filesystem.findInode(path.Dir(filePath)).entries, path.Base(filePath))
			},
		} {
			filesystem := newFaultFS()
			options := buildOneSegmentOptions(filesystem)
			testutil.RequireNoError(t, openDevice(t, options).Close())
			device := openDevice(t, options)
			testutil.RequireNoError(t, device.VerifyIndex(selectAll))
			filesystem.runLocked(func() {
				for _, filePath := range listFiles(filesystem) {
					if strings.Contains(filePath, marker) {
						damage(filesystem, filePath)
					}
				}
			})
			if err := device.VerifyIndex(selectAll); !errors.Is(err, ErrOffline) {
				t.Errorf("file=%s damage=%s error=%v, expected %v", marker, name, err, ErrOffline)
			}
			_ = device.Close() // It repeats the failure.
		}
	}
}
