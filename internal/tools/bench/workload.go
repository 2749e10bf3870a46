package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

type operation uint8

const (
	operationGet operation = iota
	operationPut
	operationDelete
	operationHead
	operationRange
	operationList
	operationListDelimiter
	operationCopy
	operationDeleteObjects
	operationMultipart
	operationPutTagging
	operationGetTagging
	operationGetVersion
	// The remaining operations are steps of operationMultipart. They are not part of any total.
	operationUploadPart
	operationComplete
	operationTypeCount
)

var operationNames = [operationTypeCount]string{
	"get", "put", "delete", "head", "range", "list", "list-delimiter", "copy", "delete-objects", "multipart",
	"put-tagging", "get-tagging", "get-version", "multipart/part", "multipart/complete",
}

func (o operation) isStep() bool { return o >= operationUploadPart }

var workloadPresets = map[string]string{
	"archive": "get=90,put=25,head=5,range=3,delete=2,list=1",
	"mix":     "get=90,put=25",
}

// weightedChoice is a discrete distribution.
type weightedChoice[T any] struct {
	values            []T
	cumulativeWeights []float64
}

// parseWeightedChoice parses "value=weight,...". A missing weight is 1.
func parseWeightedChoice[T any](text string, parseValue func(string) (T, error)) (choice weightedChoice[T], err error) {
	totalWeight := 0.0
	for item := range strings.SplitSeq(text, ",") {
		valueText, weightText, _ := strings.Cut(strings.TrimSpace(item), "=")
		value, err := parseValue(valueText)
		if err != nil {
			return choice, err
		}
		weight, err := strconv.ParseFloat(cmp.Or(weightText, "1"), 64)
		if err != nil || weight < 0 || math.IsNaN(weight) || math.IsInf(weight, 0) {
			return choice, fmt.Errorf("weight=%q is not a non-negative number", weightText)
		}
		if weight > 0 {
			totalWeight += weight
			choice.values, choice.cumulativeWeights = append(choice.values, value), append(choice.cumulativeWeights, totalWeight)
		}
	}
	if totalWeight == 0 {
		return choice, fmt.Errorf("all weights of %q are 0", text)
	}
	return choice, nil
}

func (c *weightedChoice[T]) drawValue(random *rand.Rand) T {
	index, _ := slices.BinarySearch(c.cumulativeWeights, random.Float64()*c.cumulativeWeights[len(c.values)-1])
	return c.values[index]
}

func parseWorkload(text string) (weightedChoice[operation], error) {
	names := operationNames[:operationUploadPart]
	return parseWeightedChoice(cmp.Or(workloadPresets[text], text), func(name string) (operation, error) {
		index := slices.Index(names, name)
		if index < 0 {
			return 0, fmt.Errorf("workload: %q is neither archive, mix nor one of the operations %v", name, names)
		}
		return operation(index), nil
	})
}

// sizeRange is a log-uniform distribution, in which every doubling of the size is equally probable.
type sizeRange struct{ minBytes, maxBytes int64 }

func parseSizeRange(text string) (sizes sizeRange, err error) {
	minText, maxText, isRange := strings.Cut(text, "-")
	if !isRange {
		maxText = minText
	}
	if sizes.minBytes, err = parseByteCount(minText); err != nil {
		return sizes, err
	}
	if sizes.maxBytes, err = parseByteCount(maxText); err == nil && sizes.maxBytes < sizes.minBytes {
		err = fmt.Errorf("size range %q is descending", text)
	}
	return sizes, err
}

func (r sizeRange) drawSize(random *rand.Rand) int64 {
	if r.minBytes == r.maxBytes {
		return r.minBytes
	}
	low, high := float64(r.minBytes+1), float64(r.maxBytes+2)
	return min(r.maxBytes, int64(low*math.Pow(high/low, random.Float64()))-1)
}

var byteUnits = map[string]int64{
	"": 1, "b": 1, "k": 1 << 10, "kib": 1 << 10, "m": 1 << 20, "mib": 1 << 20, "g": 1 << 30, "gib": 1 << 30, "kb": 1e3, "mb": 1e6, "gb": 1e9,
}

func parseByteCount(text string) (int64, error) {
	const maxObjectBytes = 5 << 40
	unitText := strings.TrimLeft(text, "0123456789")
	count, err := strconv.ParseInt(strings.TrimSuffix(text, unitText), 10, 64)
	unit := byteUnits[strings.ToLower(unitText)]
	if err != nil || unit == 0 || count > maxObjectBytes/unit {
		return 0, fmt.Errorf("size=%q is not a byte count of at most 5 TiB, such as 512, 4KiB or 8MiB", text)
	}
	return count * unit, nil
}
