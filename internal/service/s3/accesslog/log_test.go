package accesslog

import (
	"bytes"
	"encoding/json"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"

	"ringstore/internal/testing/testutil"
)

func parseKeys(t *testing.T, content []byte) (keys []string) {
	t.Helper()
	for line := range bytes.Lines(content) {
		var fields struct{ Key string }
		testutil.RequireNoError(t, json.Unmarshal(line, &fields))
		key, err := url.PathUnescape(fields.Key)
		testutil.RequireNoError(t, err)
		keys = append(keys, key)
	}
	return keys
}

func readKeys(t *testing.T, path string) []string {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return parseKeys(t, content)
}

func countDroppedLines(t testing.TB) int {
	var metric dto.Metric
	testutil.RequireNoError(t, droppedLineCounter.Write(&metric))
	return int(metric.GetCounter().GetValue())
}

func FuzzTextStaysInItsField(f *testing.F) {
	for _, text := range []string{
		"", "a/b c+d", "a\"}\n{\"key\":\"forged", `","status":500,"x":"`, `\`, "%0A", "\r\x1b[2J\x00\x7f", "\xff\u2028\u202eé",
		strings.Repeat("\n", 2000),
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		entry := Entry{Method: text, Bucket: text, Key: text, VersionID: text, UserAgent: text, Status: 200}
		line := entry.appendLine(nil)
		if index := bytes.IndexFunc(line, func(character rune) bool { return character < ' ' || character > '~' }); index != len(line)-1 {
			t.Fatalf("line=%q has an unprintable byte at index=%d", line, index)
		}
		if keys := parseKeys(t, line); len(keys) != 1 || keys[0] != text[:min(len(text), maxTextLength)] ||
			bytes.Count(line, []byte(`"status":`)) != 1 {
			t.Fatalf("line=%q has keys=%q, expected %q and one status", line, keys, text)
		}
	})
}

func TestCloseWritesEveryConcurrentLine(t *testing.T) {
	const writerCount, linesPerWriter = 8, 1000
	path := filepath.Join(t.TempDir(), "access.log")
	log, err := Open(path)
	testutil.RequireNoError(t, err)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := range linesPerWriter {
				log.Record(&Entry{Key: strconv.Itoa(writer*linesPerWriter + index)})
			}
		})
	}
	writers.Wait()
	testutil.RequireNoError(t, log.Close())
	keys, distinctKeys := readKeys(t, path), map[string]bool{}
	for _, key := range keys {
		distinctKeys[key] = true
	}
	if len(keys) != writerCount*linesPerWriter || len(distinctKeys) != len(keys) {
		t.Errorf("line_count=%d distinct_count=%d, expected %d", len(keys), len(distinctKeys), writerCount*linesPerWriter)
	}
}

func TestRenamedFileIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "access.log")
		log, err := Open(path)
		testutil.RequireNoError(t, err)
		log.Record(&Entry{Key: "before"})
		time.Sleep(2 * flushDelay)
		testutil.RequireNoError(t, os.Rename(path, path+".1"))
		log.Record(&Entry{Key: "after"})
		testutil.RequireNoError(t, log.Close())
		if rotated, current := readKeys(t, path+".1"), readKeys(t, path); strings.Join(rotated, ",") != "before" ||
			strings.Join(current, ",") != "after" {
			t.Errorf("rotated=%q current=%q, expected one line in each", rotated, current)
		}
	})
}

func TestStalledFileDropsLinesWithoutBlocking(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	testutil.RequireNoError(t, err)
	defer reader.Close()
	log, err := Open(path)
	testutil.RequireNoError(t, err)
	const lineCount = 3 * maxPendingBytes / maxTextLength
	entry, initialCount := Entry{Key: strings.Repeat("k", maxTextLength)}, countDroppedLines(t)
	for range lineCount {
		log.Record(&entry)
	}
	closed := make(chan error)
	go func() { closed <- log.Close() }()
	content, err := io.ReadAll(reader)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, <-closed)
	writtenCount, droppedCount := bytes.Count(content, []byte{'\n'}), countDroppedLines(t)-initialCount
	if droppedCount == 0 || writtenCount+droppedCount != lineCount {
		t.Errorf("written_count=%d dropped_count=%d, expected drops and a sum of %d", writtenCount, droppedCount, lineCount)
	}
}

// BenchmarkRecord paces itself at 100,000 lines per second, and reports the CPU time of the whole process.
func BenchmarkRecord(b *testing.B) {
	log, err := Open(filepath.Join(b.TempDir(), "access.log"))
	testutil.RequireNoError(b, err)
	entry := Entry{
		StartedAt: time.Now(), Duration: time.Millisecond, RequestID: "5f1d0c3b9a7e2c41", RemoteAddress: "192.0.2.10:51234",
		AccessKeyID: "AKIAIOSFODNN7EXAMPLE", TenantID: 17, Method: "GET", Operation: "GetObject", Bucket: "footage",
		Key: "2027/01/episode-104/camera-2/frame-000123.exr", Status: 200, Result: "OK", SentBytes: 4096,
		UserAgent: "aws-cli/2.31.0 Python/3.13 Linux/6.1",
	}
	measureCPU := func() int64 {
		var usage syscall.Rusage
		testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	ticks, initialCPU, initialCount := time.Tick(10*time.Millisecond), measureCPU(), countDroppedLines(b)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		log.Record(&entry)
		if index%1000 == 0 {
			<-ticks
		}
	}
	testutil.RequireNoError(b, log.Close())
	b.ReportMetric(float64(measureCPU()-initialCPU)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(countDroppedLines(b)-initialCount), "dropped")
}
