package notification

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/stream"
)

// jetStream publishes one message for each event. Its Nats-Msg-Id lets the stream drop a repetition.
type jetStream struct {
	target    *catalog.Target
	subject   string
	publisher jetstream.JetStream
}

// openJetStream does not reconnect: the caller opens another consumer after a failure.
func openJetStream(target *catalog.Target, address Address, tlsConfig *tls.Config) (stream.Consumer, error) {
	options := []nats.Option{
		nats.Name("ringstore"), nats.NoReconnect(), nats.FlusherTimeout(requestTimeout),
		// The default handler prints to stderr. publishMessages reports the same error.
		nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {}),
	}
	if address.AuthorityPEM != "" {
		options = append(options, nats.Secure(tlsConfig))
	}
	connection, err := nats.Connect(address.NATSURLs, options...)
	if err != nil {
		return nil, err
	}
	publisher, err := jetstream.New(connection,
		jetstream.WithPublishAsyncMaxPending(stream.MaxConcurrency*target.BatchSize+1))
	if err != nil {
		connection.Close()
		return nil, err
	}
	return &jetStream{target: target, subject: address.Subject, publisher: publisher}, nil
}

func (j *jetStream) DeliverEvents(m *catalog.Map, events []event.Event) error {
	messages := make([]encodedMessage, len(events))
	for index := range events {
		messages[index] = encodeEvents(m, events[index:index+1])
	}
	return j.publishMessages(messages...)
}

func (j *jetStream) DeliverGap(m *catalog.Map, gap stream.Gap) error {
	return j.publishMessages(encodeGap(m, j.target, gap))
}

func (j *jetStream) Close() { j.publisher.Conn().Close() }

// publishMessages succeeds once a stream has acknowledged all of messages.
func (j *jetStream) publishMessages(messages ...encodedMessage) (err error) {
	futures := make([]jetstream.PubAckFuture, len(messages))
	for index := 0; index < len(messages) && err == nil; index++ {
		futures[index], err = j.publisher.PublishAsync(j.subject, messages[index], jetstream.WithMsgID(messages[index].computeID()),
			jetstream.WithRetryAttempts(0))
	}
	timeout := time.After(requestTimeout)
	for index := 0; index < len(futures) && err == nil; index++ {
		select {
		case <-futures[index].Ok():
		case err = <-futures[index].Err():
		case <-timeout:
			err = nats.ErrTimeout
		}
	}
	if err != nil {
		return fmt.Errorf("publish to subject=%q: %w", j.subject, cmp.Or(j.publisher.Conn().LastError(), err))
	}
	return nil
}
