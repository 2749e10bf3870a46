package cpuload

import (
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Variant is an experiment: a value for each letter. All processes switch to the same one at each sample.
type Variant struct {
	name   string
	values [128]int
	timing *timing
	counts [400]atomic.Int64
}

var (
	variants       []*Variant
	currentVariant atomic.Pointer[Variant]
	variantCounter = promauto.NewCounterVec(prometheus.CounterOpts{Name: "variant"}, []string{"name", "kind"})
)

func init() {
	for _, name := range strings.Fields(os.Getenv("CPU_VARIANTS")) {
		v := &Variant{name: name}
		for _, field := range strings.Split(name, "_") {
			v.values[field[0]], _ = strconv.Atoi(field[1:])
		}
		if v.values['s'] > 0 {
			us := func(letter byte) time.Duration { return time.Duration(v.values[letter]) * time.Microsecond }
			v.timing = &timing{sleepTime: us('s'), standbyInterval: us('b'), maxBusyTime: us('m')}
		}
		variants = append(variants, v)
	}
	if variants == nil {
		variants = []*Variant{{}}
	}
	currentVariant.Store(variants[0])
}

// GetValue returns the value of letter in the current Variant.
func GetValue(letter byte) int { return currentVariant.Load().values[letter] }

// switchVariant accounts the sample that has ended at now.
func switchVariant(now time.Time, cpuTime time.Duration, s sample, seconds float64, isBatching bool) {
	v := currentVariant.Load()
	add := func(kind string, value float64) { variantCounter.WithLabelValues(v.name, kind).Add(value) }
	add("cpu", cpuTime.Seconds())
	add("seconds", seconds)
	add("ops", s.clientRate*seconds)
	add("requests", s.requestRate*seconds)
	add("suspended", s.suspendedShare*seconds)
	if isBatching {
		add("batching", seconds)
	}
	for index := range v.counts {
		if count := v.counts[index].Swap(0); count > 0 {
			add(strconv.Itoa(index), float64(count))
		}
	}
	slot, count := uint64(now.Add(sampleInterval/2).UnixNano()/int64(sampleInterval)), uint64(len(variants))
	currentVariant.Store(variants[rand.New(rand.NewPCG(slot/count, 1)).Perm(len(variants))[slot%count]])
}
