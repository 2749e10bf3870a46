package simulation

import (
	"bytes"
	"testing"

	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
)

const defaultRecoveredIndexSeedCount = 24

// TestRecoveredIndexes adds the result of storage.RecoverIndex to the random faults.
func TestRecoveredIndexes(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, defaultRecoveredIndexSeedCount, runRecoveredIndexes, "policy.hot", "policy.cold",
		"fault.recover_index", "recovered.copy", "recovered.deleted_copy", "recovered.trashed_copy")
}

func runRecoveredIndexes(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, drawOptions(world))
	c.Tracef("options=%+v", c.options)
	f := newFaultSet(startWorkload(c, false))
	// The image in f.images is often from before the first write, and so has no copy that could return.
	images := map[*host][]*memstore.Snapshot{}
	recovery := sim.Fault{Name: "recover_index", Weight: 15, Inject: func() bool {
		for _, other := range c.hosts {
			images[other] = append(images[other], other.store.Snapshot())
		}
		h := sim.DrawElement(world, c.hosts...)
		return !h.isDestroyed && f.recoverIndex(h, images[h])
	}}
	f.InjectFaults(faultCount, append(f.listFaults(), recovery))
	f.checkRecovery()
	return c.collectResult()
}

// recoverIndex leaves a disk no record and most of its copies. Copies that it has deleted since an earlier image return.
func (f *faultSet) recoverIndex(h *host, images []*memstore.Snapshot) bool {
	if !f.toleratesDiskLoss(h) || !f.crashNode(h) || !f.toleratesDiskLoss(h) {
		return false
	}
	current := memstore.Open(nil, h.store.Snapshot(), memstore.Options{})
	batch := &storage.Batch{Operations: f.listRecoveredCopies(current)}
	if image := f.images[h]; image != nil {
		images = append(images, image)
	}
	for _, image := range images {
		for _, put := range f.listRecoveredCopies(memstore.Open(nil, image, memstore.Options{})) {
			if _, _, err := current.ReadBlob(put.Key, 0, nil); err != nil {
				batch.Operations = append(batch.Operations, put)
				f.Counts["recovered.deleted_copy"]++
			}
		}
	}
	h.replaceDisk(nil)
	h.store = memstore.New(inlineRuntime{}, memstore.Options{})
	for _, put := range batch.Operations {
		testutil.MustSucceed(0, h.store.Commit(&storage.Batch{Operations: []storage.Operation{put}}, func(error) {}))
	}
	f.Counts["recovered.copy"] += len(batch.Operations)
	f.disks.loadImage(h.device, h.store)
	return true
}

func (f *faultSet) listRecoveredCopies(store storage.Store) (puts []storage.Operation) {
	var keys [][]byte
	testutil.MustSucceed(0, store.ScanBlobs([]storage.KeyRange{{}}, func(key, _ []byte, _ int) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	}))
	for _, key := range keys {
		put := storage.Operation{Kind: storage.OperationPutBlob, Key: key}
		header, _, err := store.ReadBlob(key, 0, func(size int) []byte {
			put.Blob.Data = make([]byte, size)
			return put.Blob.Data
		})
		put.Value = testutil.MustSucceed(header, err)
		if f.world.DrawBool(0.9) && blob.VerifyRecoveredCopy(&put) {
			puts = append(puts, put)
			if parseTrashedAt(header) != 0 {
				f.Counts["recovered.trashed_copy"]++
			}
		}
	}
	return puts
}
