package blob

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
)

func TestTrashedCopyDoesNotCountAsCorrupt(t *testing.T) {
	status := Status{Extents: []ExtentStatus{{Locations: []Location{{IsCorrupt: true}, {IsCorrupt: true, IsTrashed: true}}}}}
	if count := status.CountCorruptCopies(); count != 1 {
		t.Errorf("CountCorruptCopies() = %d, expected 1", count)
	}
}

func TestQuarantineOfFullDeviceIsDurableAndListedToBothRoles(t *testing.T) {
	const copyCount, limit = 16, 4
	world := sim.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	store := memstore.New(process, memstore.Options{})
	device := NewDevice(1, 1, store)
	device.OnCorruptCopy = func(Address, error) {}
	process.Run(time.Minute, func() {
		var batch storage.Batch
		for index := range copyCount {
			address := Address{Owner: catalog.MakeObjectKey(1, fmt.Sprint(index))}
			addLiveCopy(&batch, address, Header{ExtentSize: 1}, storage.PreparedBlob{Data: make([]byte, 1+checksumSize)})
		}
		testutil.RequireNoError(t, storage.CommitAndWait(process, store, &batch))
		store.SetFull(true)
		for _, operation := range batch.Operations {
			device.reportCorruption(operation.Key, errors.New("checksum mismatch"))
		}
		testutil.RequireNoError(t, device.SaveQuarantine(process))
	})
	restarted, isListed := NewDevice(1, 2, store), map[CorruptOwner]bool{}
	for range copyCount {
		for _, owner := range restarted.listCorruptOwners(limit) {
			isListed[owner] = true
		}
		// The daemon's other role discards this reply.
		restarted.listCorruptOwners(limit)
	}
	if len(isListed) != copyCount {
		t.Errorf("listed_count=%d, expected %d", len(isListed), copyCount)
	}
}
