package notification

import (
	"slices"
	"testing"

	"ringstore/internal/domain/event"
)

func BenchmarkEncodeAndSign100Events(b *testing.B) {
	events, key := slices.Repeat([]event.Event{makeEvent(1)}, 100), make([]byte, signingKeySize)
	b.ReportAllocs()
	for b.Loop() {
		message := encodeEvents(testMap, events)
		signMessage(key, message.computeID(), "0", message)
	}
}
