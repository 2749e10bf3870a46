package history

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout   = time.Minute
	maxExampleCount = 5
)

// Violation counts one kind of broken promise, and describes its first occurrences.
type Violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Violations is indexed by kind.
type Violations map[string]Violation

// AddExample counts one occurrence of kind.
func (v Violations) AddExample(kind, example string) {
	violation := v[kind]
	violation.Count++
	if len(violation.Examples) < maxExampleCount {
		violation.Examples = append(violation.Examples, example)
	}
	v[kind] = violation
}

// Result is the verdict on a history.
type Result struct {
	Counts     map[string]int64
	Violations Violations
}

func (r *Result) addViolation(kind string, key *keyHistory, detail string) {
	r.Violations.AddExample(kind, fmt.Sprintf("bucket=%s key=%s: %s", key.Bucket, key.Name, detail))
}

// CheckHistory reads every key and version, compares the listings with them, and checks all operations.
// No fault may follow healedAt. The Result is valid also with an error, which means that something stayed unreadable.
func (r *Recorder) CheckHistory(ctx context.Context, healedAt time.Time) (*Result, error) {
	result := &Result{Counts: map[string]int64{"history_keys": int64(len(r.keys))}, Violations: Violations{}}
	var writeCount int64
	for _, key := range r.keys {
		for _, o := range key.Operations {
			switch {
			case o.Kind == kindCopySource:
			case !o.isAnswered():
				result.Counts["operations_"+string(o.Outcome)]++
			default:
				result.Counts["operations_answered"]++
				if o.Kind.isWrite() && o.Outcome == outcomeOK {
					writeCount++
				}
			}
		}
	}
	err := r.checkConvergence(ctx, healedAt, result)
	result.Counts["acknowledged_writes"] = writeCount
	if writeCount == 0 {
		err = errors.Join(err, errors.New("no write was acknowledged"))
	}
	result.checkKeys(r.keys)
	return result, err
}

func (r *Result) checkKeys(keys []*keyHistory) {
	isUploaded := map[string]bool{}
	for _, key := range keys {
		for _, o := range key.Operations {
			if (o.Kind == kindPut || o.Kind == kindMultipart) && o.mayHaveEffect() {
				isUploaded[o.Digest] = true
			}
		}
	}
	for _, key := range keys {
		r.checkReplies(key, isUploaded)
		r.checkLinearizability(key)
	}
}

func (o *operation) mayHaveEffect() bool {
	return o.Kind.isWrite() && (o.Outcome == outcomeOK || o.Outcome == outcomeUnknown)
}

// checkReplies applies the checks that do not depend on the order of the operations.
func (r *Result) checkReplies(key *keyHistory, isUploaded map[string]bool) {
	writes := map[int64]*operation{}
	for _, o := range key.Operations {
		if o.Kind.isWrite() {
			writes[o.ID] = o
		}
	}
	for _, o := range key.Operations {
		switch write := writes[o.ObservedID]; {
		case o.Outcome == outcomeUnexpected:
			r.addViolation("unexpected-reply", key, fmt.Sprintf("operation_id=%d: %s", o.ID, o.Error))
		case write == nil:
		case !write.mayHaveEffect():
			r.addViolation("refused-write-visible", key,
				fmt.Sprintf("operation_id=%d returned write_id=%d with outcome=%s", o.ID, write.ID, write.Outcome))
		case o.Kind != kindGetTag && (!isUploaded[o.Digest] || write.Digest != "" && write.Digest != o.Digest):
			r.addViolation("wrong-bytes", key, fmt.Sprintf("operation_id=%d has digest=%s, expected %q", o.ID, o.Digest, write.Digest))
		}
	}
}

func (r *Result) checkLinearizability(key *keyHistory) {
	var operations []porcupine.Operation
	for _, o := range key.Operations {
		if o.isAnswered() {
			operations = append(operations, porcupine.Operation{Input: o, Call: int64(o.CalledAt), Return: int64(o.ReturnedAt)})
		} else if o.mayHaveEffect() {
			// A write that never took effect is ordered after all other operations.
			operations = append(operations, porcupine.Operation{Input: o, Call: int64(o.CalledAt), Return: math.MaxInt64})
		}
	}
	switch porcupine.CheckOperationsTimeout(makeModel(key.IsVersioned), operations, searchTimeout) {
	case porcupine.Illegal:
		r.addViolation("not-linearizable", key, fmt.Sprintf("no order explains operation_count=%d", len(operations)))
	case porcupine.Unknown:
		r.addViolation("unchecked-history", key, fmt.Sprintf("the search exceeded timeout=%v", searchTimeout))
	}
}

// SaveHistory writes one line of JSON for each key.
func (r *Recorder) SaveHistory(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	for index := 0; index < len(r.keys) && err == nil; index++ {
		err = json.NewEncoder(writer).Encode(r.keys[index])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}
