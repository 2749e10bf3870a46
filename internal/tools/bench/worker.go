package bench

import (
	"bufio"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"
)

const (
	// sequenceHeader carries write.Sequence, so that HEAD, ranges and empty objects identify their write.
	sequenceHeader = "x-amz-meta-write"
	// sampleBatchLength is the number of samples per acquisition of the recorder's mutex.
	sampleBatchLength = 64
)

// worker executes one operation at a time.
type worker struct {
	client
	generator *Generator
	recorder  *recorder
	random    *rand.Rand
	samples   []sample
	// current collects the byte count and flags of the operation in progress.
	current sample
	// versions is a bounded random sample of the versions that this worker created.
	versions     []objectVersion
	pathBuffer   []byte
	contentBlock [contentBlockBytes]byte
}

func (g *Generator) newWorker(index int, results *recorder) *worker {
	random := rand.New(rand.NewPCG(g.options.Seed, g.phaseCount<<32|uint64(index)))
	return &worker{
		client: client{
			options: &g.options, endpoints: g.endpoints, endpoint: g.endpoints[0],
			homeIndex: g.firstEndpointIndex + index, fallbackIndex: random.IntN(len(g.endpoints)),
			reader: bufio.NewReaderSize(nil, readBufferBytes), transferBuffer: make([]byte, transferBufferBytes),
		},
		generator: g, recorder: results, random: random,
	}
}

func (w *worker) startObjectRequest(method string, target key) {
	w.startRequest(w.generator.getTenant(target), method, w.formatPath(target))
}

func (w *worker) startBucketRequest(method string, member key) {
	owner := w.generator.getTenant(member)
	w.startRequest(owner, method, owner.bucketPaths[member.set.policy])
}

func (w *worker) formatPath(target key) string {
	w.pathBuffer = append(w.pathBuffer[:0], w.generator.getTenant(target).bucketPaths[target.set.policy]...)
	w.pathBuffer = target.appendName(append(w.pathBuffer, '/'))
	return string(w.pathBuffer)
}

func formatSequence(sequence uint32) string { return strconv.FormatUint(uint64(sequence), 10) }

// parseSequence returns 0, which no object has, for malformed text.
func parseSequence(text []byte) uint32 {
	sequence, err := strconv.ParseUint(string(text), 10, 32)
	if err != nil {
		return 0
	}
	return uint32(sequence)
}

// drawOperation returns the next operation of the workload and its key.
func (w *worker) drawOperation() (operation, key) {
	space := w.generator.spaces[hotPolicy]
	if w.random.Float64() < w.options.ColdShare {
		space = w.generator.spaces[coldPolicy]
	}
	kind, target := w.generator.workload.drawValue(w.random), space.drawKey(w.options, w.random)
	switch {
	case kind == operationPutTagging || kind == operationGetTagging:
		target = key{&space.tags, space.getFixedIndex(target)}
	case kind == operationGetVersion && len(w.versions) == 0:
		kind = operationPut
	case kind == operationGetVersion:
		index := w.random.IntN(len(w.versions))
		w.versions[0], w.versions[index] = w.versions[index], w.versions[0]
		target = w.versions[0].key
	}
	return kind, target
}

func (w *worker) executeOperation(kind operation, target key) error {
	switch kind {
	case operationGet, operationHead, operationRange:
		return w.readObject(kind, target)
	case operationPut:
		return w.putObject(target)
	case operationDelete:
		return w.deleteObject(target)
	case operationList, operationListDelimiter:
		return w.listObjects(kind, target)
	case operationCopy:
		return w.copyObject(target)
	case operationDeleteObjects:
		return w.deleteObjects(target)
	case operationMultipart:
		return w.uploadMultipart(target)
	case operationPutTagging:
		return w.putTagging(target)
	case operationGetTagging:
		return w.getTagging(target)
	case operationGetVersion:
		return w.getVersion(w.versions[0])
	default:
		panic(fmt.Sprintf("bench: operation=%s is not executable", operationNames[kind]))
	}
}

// measureOperation executes an operation and records its latency since start.
func (w *worker) measureOperation(kind operation, target key, start time.Time) error {
	w.current = sample{operation: kind, policy: target.set.policy, start: start, startDelay: time.Since(start)}
	err := w.executeOperation(kind, target)
	if err != nil {
		err = fmt.Errorf("%s key=%v endpoint=%s: %w", operationNames[kind], target, w.endpoint.host, err)
	}
	w.current.err = err
	w.addSample(w.current)
	if errors.Is(err, errNoLiveEndpoint) && w.options.Rate == 0 {
		time.Sleep(retryInterval)
	}
	return err
}

func (w *worker) addSample(finished sample) {
	finished.latency = time.Since(finished.start)
	w.samples = append(w.samples, finished)
	if len(w.samples) == sampleBatchLength {
		w.flushSamples()
	}
}

func (w *worker) flushSamples() {
	w.recorder.addSamples(w.samples)
	w.samples = w.samples[:0]
}
