package storage

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"ringstore/internal/testing/testutil"
)

func readWholeBlob(store Store, key string) (data []byte, err error) {
	_, _, err = store.ReadBlob([]byte(key), 0, func(size int) []byte {
		data = make([]byte, size)
		return data
	})
	return data, err
}

func TestLocatedViewReadsEveryBlob(t *testing.T) {
	options := buildFaultOptions(newFaultFS())
	options.tuning.fileThresholdBytes = 16 << 10
	device, expected := openDevice(t, options), map[string][]byte{}
	keys := [][]byte{[]byte("absent"), []byte("key-1")}
	for index := 11; index >= 0; index-- {
		key := fmt.Sprint("key-", index)
		expected[key] = bytes.Repeat([]byte{byte(index)}, 1+index*index*200)
		testutil.RequireNoError(t, putBlob(device, key, expected[key]))
		if index%3 != 0 {
			keys = append(keys, []byte(key))
		}
	}
	view := LocateBlobs(device, PriorityRepair, keys)
	if locatedCount := len(view.(*locatedView).entries); locatedCount != 8 {
		t.Errorf("located_count=%d, expected 8", locatedCount)
	}
	for key, contents := range expected {
		if data, err := readWholeBlob(view, key); err != nil || !bytes.Equal(data, contents) {
			t.Errorf("key=%q: read size=%d, expected %d; error=%v", key, len(data), len(contents), err)
		}
	}
	if _, err := readWholeBlob(view, "absent"); !errors.Is(err, ErrBlobNotFound) {
		t.Errorf("error=%v, expected ErrBlobNotFound", err)
	}

	// The view's entry names a file that the replacement frees.
	view = LocateBlobs(device, PriorityRepair, keys)
	testutil.RequireNoError(t, putBlob(device, "key-11", []byte("replaced")))
	testutil.RequireNoError(t, waitUntil("the view reads the replacement", func() bool {
		data, err := readWholeBlob(view, "key-11")
		if err != nil || string(data) != "replaced" && !bytes.Equal(data, expected["key-11"]) {
			t.Fatalf("read size=%d; error=%v", len(data), err)
		}
		return string(data) == "replaced"
	}))
}
