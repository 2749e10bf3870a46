package bench

import (
	"encoding/gob"
	"fmt"
	"iter"
	"os"
	"slices"

	"ringstore/internal/base/atomicfile"
)

// A state file is a gob stream: one stateHeader, then the keys of each key set in batches of savedKey.
// The batches of a seeded key set follow its element of SeededIndexes.
const (
	stateFormatVersion = 1
	stateBatchLength   = 4096
)

type stateHeader struct {
	FormatVersion    int
	KeyPrefix        string
	ColdShare        float64
	KeyCounts        [policyCount]int
	SequentialCounts [policyCount]int64
	BucketPaths      [][policyCount]string
	// IsSeeded means that the objects are a slice of a Dataset, of which the generator has written those at SeededIndexes.
	IsSeeded      bool
	SeededIndexes [policyCount][]int
}

type savedKey struct {
	LastSequence uint32
	Latest       write
	// Visible and Pending are empty if Latest is the only candidate.
	Visible, Pending []write
}

// SaveState atomically writes the candidates of every key to path. The file contains no credentials.
func (g *Generator) SaveState(path string) error {
	err := atomicfile.Write(path, (*os.File).Sync, func(file *os.File) error { return g.encodeState(gob.NewEncoder(file)) })
	if err != nil {
		return fmt.Errorf("save state to path=%s: %w", path, err)
	}
	return nil
}

func (g *Generator) encodeState(encoder *gob.Encoder) error {
	header := stateHeader{FormatVersion: stateFormatVersion, KeyPrefix: g.keyPrefix, ColdShare: g.options.ColdShare}
	for policy, space := range g.spaces {
		header.KeyCounts[policy], header.SequentialCounts[policy] = space.objects.keyCount, space.sequentialCount.Load()
		if space.objects.seeded != nil {
			header.IsSeeded, header.SeededIndexes[policy] = true, space.objects.seeded.listIndexes()
		}
	}
	for _, owner := range g.tenants {
		header.BucketPaths = append(header.BucketPaths, owner.bucketPaths)
	}
	if err := encoder.Encode(header); err != nil {
		return err
	}
	for histories := range g.iterateHistoryBatches(&header) {
		batch := make([]savedKey, len(histories))
		for index := range histories {
			batch[index] = histories[index].exportCandidates()
		}
		if err := encoder.Encode(batch); err != nil {
			return err
		}
	}
	return nil
}

// LoadState returns a Generator that continues from a file of SaveState. The key count, prefix, cold
// share and buckets come from the file, and options must have the same tenants in the same order.
func LoadState(options Options, path string) (*Generator, error) {
	g, err := New(options)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load state: %w", err)
	}
	defer file.Close()
	if err := g.decodeState(gob.NewDecoder(file)); err != nil {
		return nil, fmt.Errorf("load state from path=%s: %w", path, err)
	}
	return g, nil
}

func (g *Generator) decodeState(decoder *gob.Decoder) error {
	var header stateHeader
	if err := decoder.Decode(&header); err != nil {
		return err
	}
	if header.FormatVersion != stateFormatVersion {
		return fmt.Errorf("format_version=%d, expected %d", header.FormatVersion, stateFormatVersion)
	}
	if len(header.BucketPaths) != len(g.tenants) {
		return fmt.Errorf("saved tenant_count=%d differs from tenant_count=%d", len(header.BucketPaths), len(g.tenants))
	}
	if counts := header.KeyCounts[:]; slices.Min(counts) < 0 || slices.Max(counts) > maxKeyCount {
		return fmt.Errorf("key_counts=%v are not between 0 and %d", counts, maxKeyCount)
	}
	if header.IsSeeded != g.options.hasSeededKeys() ||
		header.IsSeeded && (header.KeyPrefix != g.keyPrefix || header.BucketPaths[0] != g.tenants[0].bucketPaths) {
		return fmt.Errorf("saved key_prefix=%s needs the --dataset and --slice of the run that created it", header.KeyPrefix)
	}
	for index, owner := range g.tenants {
		owner.bucketPaths = header.BucketPaths[index]
	}
	g.options.ColdShare = header.ColdShare
	g.createKeySpaces(header.KeyPrefix, header.KeyCounts)
	for policy, space := range g.spaces {
		space.sequentialCount.Store(header.SequentialCounts[policy])
	}
	for histories := range g.iterateHistoryBatches(&header) {
		var batch []savedKey
		if err := decoder.Decode(&batch); err != nil {
			return err
		}
		if len(batch) != len(histories) {
			return fmt.Errorf("batch_length=%d, expected %d", len(batch), len(histories))
		}
		for index, saved := range batch {
			histories[index].importCandidates(saved)
		}
	}
	return nil
}

func (g *Generator) iterateHistoryBatches(header *stateHeader) iter.Seq[[]*history] {
	return func(yield func([]*history) bool) {
		for _, set := range g.listKeySets() {
			keyCount, getIndex := set.keyCount, func(offset int) int { return offset }
			if indexes := header.SeededIndexes[set.policy]; set.seeded != nil {
				keyCount, getIndex = len(indexes), func(offset int) int { return indexes[offset] }
			}
			for start := 0; start < keyCount; start += stateBatchLength {
				batch := make([]*history, min(stateBatchLength, keyCount-start))
				for offset := range batch {
					batch[offset] = key{set, getIndex(start + offset)}.history()
				}
				if !yield(batch) {
					return
				}
			}
		}
	}
}

// exportCandidates requires that no operation is in progress.
func (h *history) exportCandidates() savedKey {
	saved := savedKey{LastSequence: h.lastSequence, Latest: h.latest}
	if h.active != nil {
		for _, value := range h.active.visible {
			saved.Visible = append(saved.Visible, value.write)
		}
		for _, value := range h.active.pending {
			saved.Pending = append(saved.Pending, value.write)
		}
	}
	return saved
}

// importCandidates gives every write time 0, which precedes all later operations.
func (h *history) importCandidates(saved savedKey) {
	h.lastSequence, h.latest = saved.LastSequence, saved.Latest
	if len(saved.Visible)+len(saved.Pending) == 0 {
		return
	}
	h.active = new(activeHistory)
	for _, value := range saved.Visible {
		h.active.visible = append(h.active.visible, timedWrite{write: value})
	}
	for _, value := range saved.Pending {
		h.active.pending = append(h.active.pending, timedWrite{write: value})
	}
}
