// Package accesslog records S3 requests: Log as JSON in a file, and Deliverer in Amazon's format in a bucket. A request never
// waits for either: lines are batched in memory, and are dropped and counted when their destination cannot keep up.
package accesslog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

const (
	flushDelay = 50 * time.Millisecond
	// maxPendingBytes holds about half a second of lines at 100,000 requests per second.
	maxPendingBytes  = 16 << 20
	typicalLineBytes = 512
)

var droppedLineCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ringstore_access_log_dropped_lines_total", Help: "Access log lines that were lost because the file was too slow or a write failed.",
})

// Log appends to a file. It is safe for concurrent use.
type Log struct {
	path string

	mutex   sync.Mutex
	pending []byte
	// hasPending receives a value when pending stops being empty.
	hasPending chan struct{}
	closing    chan struct{}
	writer     sync.WaitGroup

	// The remaining fields belong to the writer goroutine.
	file *os.File
	// hasPartialLine means that a failed write ended inside a line.
	hasPartialLine bool
	failureLog     rate.Sometimes
}

// Open creates the file at path or appends to it. The caller must Close the result.
func Open(path string) (*Log, error) {
	l := &Log{path: path, hasPending: make(chan struct{}, 1), closing: make(chan struct{}), failureLog: rate.Sometimes{Interval: time.Minute}}
	if err := l.openFile(); err != nil {
		return nil, err
	}
	l.writer.Go(l.runWriter)
	return l, nil
}

// Record queues the line of entry. It retains none of its strings.
func (l *Log) Record(entry *Entry) {
	line := entry.appendLine(make([]byte, 0, typicalLineBytes))
	l.mutex.Lock()
	pendingBytes := len(l.pending)
	if pendingBytes+len(line) <= maxPendingBytes {
		l.pending = append(l.pending, line...)
	} else {
		droppedLineCounter.Inc()
	}
	l.mutex.Unlock()
	if pendingBytes == 0 {
		select {
		case l.hasPending <- struct{}{}:
		default:
		}
	}
}

// Close writes the queued lines and closes the file. Lines that are recorded later are discarded.
func (l *Log) Close() error {
	close(l.closing)
	l.writer.Wait()
	return l.file.Close()
}

func (l *Log) runWriter() {
	var batch []byte
	for isOpen := true; isOpen; {
		select {
		case <-l.hasPending:
			time.Sleep(flushDelay)
		case <-l.closing:
			isOpen = false
		}
		l.mutex.Lock()
		batch, l.pending = l.pending, batch[:0]
		l.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		if err := errors.Join(l.reopenIfRotated(), l.writeBatch(batch)); err != nil {
			l.failureLog.Do(func() { slog.Error("cannot write the access log", "error", err) })
		}
	}
}

func (l *Log) writeBatch(batch []byte) (err error) {
	if l.hasPartialLine {
		_, err = l.file.WriteString("\n")
	}
	writtenBytes := 0
	if err == nil {
		writtenBytes, err = l.file.Write(batch)
		l.hasPartialLine = writtenBytes > 0 && batch[writtenBytes-1] != '\n'
	}
	droppedLineCounter.Add(float64(bytes.Count(batch[writtenBytes:], []byte{'\n'})))
	return err
}

func (l *Log) openFile() error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
	if err != nil {
		return fmt.Errorf("access_log: %w", err)
	}
	l.file = file
	return nil
}

// reopenIfRotated keeps the previous file if it cannot open a new one.
func (l *Log) reopenIfRotated() error {
	previous := l.file
	opened, err := previous.Stat()
	if err != nil {
		return err
	}
	if named, err := os.Stat(l.path); err == nil && os.SameFile(opened, named) {
		return nil
	}
	if err := l.openFile(); err != nil {
		return err
	}
	return previous.Close()
}
