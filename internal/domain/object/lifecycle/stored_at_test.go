package lifecycle

import (
	"testing"
	"time"
)

func TestUnchangedDateKeepsStoredAt(t *testing.T) {
	const earlier, now = 1, 2
	rules := Configuration{Rules: []Rule{{ExpirationDays: 1}, {ExpirationDate: millisecondsPerDay}}}
	for previous, expected := range map[*Configuration]int64{
		nil: now,
		{Rules: rules.Rules[:1], StoredAt: earlier}:                                  now,
		{Rules: rules.Rules[1:], StoredAt: earlier}:                                  earlier,
		{Rules: []Rule{{ExpirationDate: 2 * millisecondsPerDay}}, StoredAt: earlier}: now,
	} {
		if actual := rules.ComputeStoredAt(previous, time.UnixMilli(now)); actual != expected {
			t.Errorf("previous=%+v stored_at=%d, expected %d", previous, actual, expected)
		}
	}
}
