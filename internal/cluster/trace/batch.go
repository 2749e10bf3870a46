package trace

import "time"

// SetGateway names the process that has recorded b. It leaves the names of forwarded entries unchanged.
func (b *Batch) SetGateway(name string, groupBy Dimension) {
	for index := range b.Requests {
		if request := &b.Requests[index]; request.Gateway == "" {
			request.Gateway = name
		}
	}
	for index := range b.Rows {
		if row := &b.Rows[index]; groupBy == ByNode && row.Name == "" {
			row.Name = name
		}
	}
}

// ShiftTimes converts the times of b to a clock that is ahead of b.Clock by offset.
func (b *Batch) ShiftTimes(offset time.Duration) {
	b.Clock += int64(offset)
	for index := range b.Requests {
		b.Requests[index].ArrivedAt += int64(offset)
	}
	for index := range b.Waits {
		b.Waits[index].StartedAt += int64(offset)
	}
}
