package trace

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// Table sums rows by name in bounded memory. When it is full, the rows up to the median count move to Remainder. So totals are
// exact, the count of a name is a lower bound, and a name that is more frequent than half of the others stays.
type Table struct {
	capacity  int
	rows      map[string]*Row
	Remainder Row
}

// NewTable returns an empty Table for at most capacity names.
func NewTable(capacity int) *Table { return &Table{capacity: capacity, rows: map[string]*Row{}} }

// Add adds the counts of other to r.
func (r *Row) Add(other *Row) {
	for bucket, count := range other.Latencies {
		r.Latencies[bucket] += count
	}
	r.ErrorCount, r.ByteCount = r.ErrorCount+other.ErrorCount, r.ByteCount+other.ByteCount
}

func (t *Table) findOrAddRow(name string) *Row {
	row := t.rows[name]
	if row == nil {
		if len(t.rows) >= t.capacity {
			t.evictRows()
		}
		row = &Row{Name: strings.Clone(name)}
		t.rows[row.Name] = row
	}
	return row
}

func (t *Table) evictRows() {
	counts := make([]uint64, 0, len(t.rows))
	for _, row := range t.rows {
		counts = append(counts, row.Latencies.CountRequests())
	}
	slices.Sort(counts)
	maps.DeleteFunc(t.rows, func(_ string, row *Row) bool {
		isEvicted := row.Latencies.CountRequests() <= counts[(len(counts)-1)/2]
		if isEvicted {
			t.Remainder.Add(row)
		}
		return isEvicted
	})
}

func (t *Table) addSample(name string, latency time.Duration, byteCount int64, hasFailed bool) {
	row := t.findOrAddRow(name)
	row.Latencies.AddSample(latency.Seconds())
	row.ByteCount += uint64(byteCount)
	if hasFailed {
		row.ErrorCount++
	}
}

// AddBatch adds the rows and the remainder of batch.
func (t *Table) AddBatch(batch *Batch) {
	for index := range batch.Rows {
		t.findOrAddRow(batch.Rows[index].Name).Add(&batch.Rows[index])
	}
	t.Remainder.Add(&batch.Remainder)
}

// ListRows returns the rows by descending count, and then by name.
func (t *Table) ListRows() []Row {
	sorted := slices.SortedFunc(maps.Values(t.rows), func(a, b *Row) int {
		return cmp.Or(cmp.Compare(b.Latencies.CountRequests(), a.Latencies.CountRequests()), cmp.Compare(a.Name, b.Name))
	})
	rows := make([]Row, len(sorted))
	for index, row := range sorted {
		rows[index] = *row
	}
	return rows
}
