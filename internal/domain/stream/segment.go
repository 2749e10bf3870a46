package stream

import (
	"fmt"

	"ringstore/internal/domain/event"
)

// maxSegmentSize bounds segment.Data, and exceeds the size of any event.
const maxSegmentSize = 32 << 10

func encodeEvent(e *event.Event) segment {
	// The generated encoder of a struct of plain fields cannot fail.
	data, _ := e.MarshalMsg(nil)
	return segment{EventCount: 1, Data: data}
}

func decodeEvents(data []byte) (events []event.Event, err error) {
	for len(data) > 0 {
		events = append(events, event.Event{})
		if data, err = events[len(events)-1].UnmarshalMsg(data); err != nil {
			return nil, fmt.Errorf("decode event_index=%d: %w", len(events)-1, err)
		}
	}
	return events, nil
}

// appendSegment copies the events of added to the last of segments if they fit, and otherwise to a new one.
func appendSegment(segments []segment, added segment) []segment {
	if len(segments) == 0 || len(segments[len(segments)-1].Data)+len(added.Data) > maxSegmentSize {
		segments = append(segments, segment{})
	}
	last := &segments[len(segments)-1]
	last.EventCount, last.Data = last.EventCount+added.EventCount, append(last.Data, added.Data...)
	return segments
}
