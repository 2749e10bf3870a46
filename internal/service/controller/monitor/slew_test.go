package monitor

import (
	"testing"
	"time"
)

func TestOnlySlewBecomesATimeGap(t *testing.T) {
	for offset, expected := range map[time.Duration]time.Duration{0: 0, 1000 * time.Hour: 100 * time.Second, -time.Hour: 0} {
		l := newTestLeader(t)
		l.wallOffset = offset
		l.runFor(1000 * time.Second)
		if sum := l.Map().TimeGaps.SumSince(time.UnixMilli(0)); sum != expected {
			t.Errorf("wall_offset=%v: sum_of_gaps=%v, expected %v", offset, sum, expected)
		}
	}
}
