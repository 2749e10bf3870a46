// Command players measures whole, seeking, playing and paused downloads at the first gateway of `ringstore dev`, and compares every byte.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	masterCount = 16
	masterSize  = 128 << 20
	// playerByteRate is 50 Mbit/s.
	playerByteRate = 50e6 / 8
)

type gateway struct {
	// nodePIDs starts with the gateway.
	nodePIDs []int
	urls     [masterCount]string
	// Master i holds masterSize bytes from offset i of contents.
	contents []byte
}

func main() {
	clusterPath := flag.String("cluster", "", "path of cluster.json")
	bucket := flag.String("bucket", "cold", "bucket of the masters")
	playingCount := flag.Int("playing", 200, "number of players at 50 Mbit/s")
	pausedCount := flag.Int("paused", 2000, "number of paused players")
	flag.Parse()
	g := uploadMasters(*clusterPath, *bucket)
	for _, streamCount := range []int{1, 16} {
		g.measureWholeMasters(streamCount)
	}
	g.measureSeeks()
	g.measurePlayers(*playingCount)
	g.measurePausedPlayers(*pausedCount)
}

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func runConcurrently(count int, task func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { task(index) })
	}
	group.Wait()
}

func uploadMasters(clusterPath, bucket string) *gateway {
	var cluster struct {
		Endpoints []string
		Region    string
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
		Processes []struct {
			Name string
			PID  int
		}
	}
	mustSucceed(0, json.Unmarshal(mustSucceed(os.ReadFile(clusterPath)), &cluster))
	g := &gateway{contents: make([]byte, masterSize+masterCount)}
	mustSucceed(rand.NewChaCha8([32]byte{}).Read(g.contents))
	for _, process := range cluster.Processes {
		if strings.HasPrefix(process.Name, "node-") {
			g.nodePIDs = append(g.nodePIDs, process.PID)
		}
	}
	presigner := s3.NewPresignClient(s3.New(s3.Options{
		BaseEndpoint: new("http://" + cluster.Endpoints[0]), Region: cluster.Region, UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey}, nil
		}),
	}))
	runConcurrently(masterCount, func(index int) {
		key := fmt.Sprint("master-", index)
		g.urls[index] = mustSucceed(presigner.PresignGetObject(context.Background(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})).URL
		url := mustSucceed(presigner.PresignPutObject(context.Background(), &s3.PutObjectInput{Bucket: &bucket, Key: &key})).URL
		_ = sendRequest(mustSucceed(http.NewRequest(http.MethodPut, url, bytes.NewReader(g.contents[index:][:masterSize])))).Close()
	})
	return g
}

func sendRequest(request *http.Request) io.ReadCloser {
	response := mustSucceed(http.DefaultClient.Do(request)) //nolint:bodyclose // The caller closes the result.
	if response.StatusCode >= http.StatusMultipleChoices {
		log.Fatalf("%s %s has status=%d", request.Method, request.URL.Path, response.StatusCode)
	}
	return response.Body
}

// readProcessField returns a number from a file in /proc.
func readProcessField(pid int, fileName, field string) int {
	text := mustSucceed(os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, fileName)))
	return mustSucceed(strconv.Atoi(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(text)[1])))
}

// countReadBytes returns the bytes that all nodes have read from files.
func (g *gateway) countReadBytes() (byteCount int) {
	for _, pid := range g.nodePIDs {
		byteCount += readProcessField(pid, "io", "rchar")
	}
	return byteCount
}

func (g *gateway) readPeakMebibytes() int {
	return readProcessField(g.nodePIDs[0], "status", "VmHWM") >> 10
}

type download struct {
	io.ReadCloser
	expected, scratch []byte
	firstByteLatency  time.Duration
}

// openDownload requests the whole master if offset is 0, and otherwise an open range.
func (g *gateway) openDownload(index, offset int) *download {
	index %= masterCount
	request, startedAt := mustSucceed(http.NewRequest(http.MethodGet, g.urls[index], nil)), time.Now()
	if offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body := sendRequest(request)
	return &download{body, g.contents[index+offset : index+masterSize], make([]byte, 256<<10), time.Since(startedAt)}
}

func (g *gateway) seek(index int) *download { return g.openDownload(index, 1+rand.IntN(masterSize/2)) }

func (d *download) readBytes(byteCount int) {
	for byteCount > 0 {
		size := mustSucceed(io.ReadFull(d, d.scratch[:min(byteCount, len(d.scratch))]))
		if !bytes.HasPrefix(d.expected, d.scratch[:size]) {
			log.Fatalf("wrong bytes at remaining_size=%d", len(d.expected))
		}
		d.expected, byteCount = d.expected[size:], byteCount-size
	}
}

func formatLatencies(latencies []time.Duration) string {
	slices.Sort(latencies)
	return fmt.Sprintf("p50/max %.1f/%.1f ms", latencies[len(latencies)/2].Seconds()*1000, latencies[len(latencies)-1].Seconds()*1000)
}

// measureWholeMasters reads each master once for one stream, and 4 times for more.
func (g *gateway) measureWholeMasters(streamCount int) {
	latencies, startedAt := make([]time.Duration, masterCount*min(streamCount, 4)), time.Now()
	runConcurrently(streamCount, func(stream int) {
		for index := stream; index < len(latencies); index += streamCount {
			d := g.openDownload(index, 0)
			d.readBytes(masterSize)
			latencies[index], _ = d.firstByteLatency, d.Close()
		}
	})
	rate := float64(len(latencies)*masterSize>>20) / time.Since(startedAt).Seconds()
	fmt.Printf("whole x%d: %.0f MiB/s, first byte %s\n", streamCount, rate, formatLatencies(latencies))
}

// measureSeeks reads 64 KiB after each seek.
func (g *gateway) measureSeeks() {
	const streamCount = 16
	for _, closeDelay := range []time.Duration{0, 100 * time.Millisecond} {
		latencies, initialBytes := make([]time.Duration, 10*streamCount), g.countReadBytes()
		runConcurrently(streamCount, func(stream int) {
			for index := stream; index < len(latencies); index += streamCount {
				d := g.seek(index)
				d.readBytes(64 << 10)
				time.Sleep(closeDelay)
				latencies[index], _ = d.firstByteLatency, d.Close()
			}
		})
		time.Sleep(time.Second)
		fetchedSize := float64(g.countReadBytes()-initialBytes) / float64(len(latencies)<<20)
		fmt.Printf("seeks x%d, closed after %v: %.1f MiB each, first byte %s\n", streamCount, closeDelay, fetchedSize, formatLatencies(latencies))
	}
}

// measurePlayers plays for 8 s. A player stalls if it falls 1 s behind.
func (g *gateway) measurePlayers(playerCount int) {
	const stepCount, stepDuration = 80, 100 * time.Millisecond
	var stalledCount atomic.Int64
	runConcurrently(playerCount, func(index int) {
		time.Sleep(rand.N(time.Second))
		d, dueAt, hasStalled := g.seek(index), time.Now(), false
		for range stepCount {
			d.readBytes(int(playerByteRate * stepDuration.Seconds()))
			dueAt = dueAt.Add(stepDuration)
			hasStalled = hasStalled || time.Since(dueAt) > time.Second
			time.Sleep(time.Until(dueAt))
		}
		_ = d.Close()
		if hasStalled {
			stalledCount.Add(1)
		}
	})
	fmt.Printf("%d playing: %d stalled, peak resident %d MiB\n", playerCount, stalledCount.Load(), g.readPeakMebibytes())
}

// measurePausedPlayers pauses each player after 1 MiB, seeks beside them, and lets each read 2 MiB more.
func (g *gateway) measurePausedPlayers(playerCount int) {
	const concurrency = 16
	players := make([]*download, playerCount)
	runConcurrently(concurrency, func(first int) {
		for index := first; index < playerCount; index += concurrency {
			players[index] = g.seek(index)
			players[index].readBytes(1 << 20)
		}
	})
	latencies := make([]time.Duration, 60)
	for index := range latencies {
		time.Sleep(100 * time.Millisecond)
		d := g.seek(index)
		d.readBytes(64 << 10)
		latencies[index], _ = d.firstByteLatency, d.Close()
	}
	runConcurrently(concurrency, func(first int) {
		for index := first; index < playerCount; index += concurrency {
			players[index].readBytes(2 << 20)
			_ = players[index].Close()
		}
	})
	fmt.Printf("%d paused: first byte beside them %s, peak resident %d MiB\n",
		playerCount, formatLatencies(latencies), g.readPeakMebibytes())
}
