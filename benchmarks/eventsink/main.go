// Eventsink is a webhook or a JetStream server that measures the delay of events. It prints a summary when its standard input ends.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"ringstore/internal/service/notification"
)

type eventID struct{ key, sequencer string }

type sink struct {
	mutex                    sync.Mutex
	received                 map[eventID]bool
	duplicateCount, gapCount int
	// delays holds the milliseconds from eventTime to the first arrival of each event.
	delays *hdrhistogram.Histogram
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func mustSucceed[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func (s *sink) recordMessage(body []byte) {
	var message notification.Message
	requireNoError(json.Unmarshal(body, &message))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range message.Records {
		switch id := (eventID{record.S3.Object.Key, record.S3.Object.Sequencer}); {
		case record.Gap != nil:
			s.gapCount++
		case s.received[id]:
			s.duplicateCount++
		default:
			s.received[id] = true
			requireNoError(s.delays.RecordValue(max(time.Since(mustSucceed(time.Parse(time.RFC3339, record.EventTime))).Milliseconds(), 0)))
		}
	}
}

func (s *sink) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	s.recordMessage(body)
}

// startJetStream stores the subject "events" in files, and consumes the stream.
func (s *sink) startJetStream(port int, directory string) {
	started := mustSucceed(server.NewServer(&server.Options{Host: "127.0.0.1", Port: port, JetStream: true, StoreDir: directory}))
	started.Start()
	if !started.ReadyForConnections(time.Minute) {
		log.Fatal("the NATS server did not start")
	}
	ctx, client := context.Background(), mustSucceed(jetstream.New(mustSucceed(nats.Connect(started.ClientURL()))))
	stream := mustSucceed(client.CreateStream(ctx, jetstream.StreamConfig{Name: "events"}))
	consumer := mustSucceed(stream.OrderedConsumer(ctx, jetstream.OrderedConsumerConfig{}))
	mustSucceed(consumer.Consume(func(message jetstream.Msg) { s.recordMessage(message.Data()) }))
}

func main() {
	port := flag.Int("port", 8099, "port on 127.0.0.1")
	directory := flag.String("jetstream-dir", "", "run a NATS server with this store directory, instead of a webhook")
	flag.Parse()
	s := &sink{received: map[eventID]bool{}, delays: hdrhistogram.New(1, (24 * time.Hour).Milliseconds(), 3)}
	if *directory != "" {
		s.startJetStream(*port, *directory)
	} else {
		go func() { log.Fatal(http.ListenAndServe(fmt.Sprint("127.0.0.1:", *port), s)) }()
	}
	mustSucceed(io.Copy(io.Discard, os.Stdin))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fmt.Printf("events=%d duplicates=%d gaps=%d delay_p50_ms=%d delay_p99_ms=%d delay_max_ms=%d\n", len(s.received), s.duplicateCount,
		s.gapCount, s.delays.ValueAtQuantile(50), s.delays.ValueAtQuantile(99), s.delays.Max())
}
