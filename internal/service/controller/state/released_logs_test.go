package state_test

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"testing"

	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

// releasedEntry is an encoded command, with the outcome and the state's digest that a release has computed for it.
type releasedEntry struct {
	Command   []byte
	IsRefused bool
	Digest    uint64
}

// Each file holds the commands of that release's tests of the state machine, as logs that begin with state.New. The files never change:
// a controller that decides one entry differently forks the catalog in an upgrade.
func TestLogsOfEarlierReleasesReplayIdentically(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"3f63cf64", "98c747e1"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			file := testutil.MustSucceed(os.Open("testdata/logs-" + release + ".json.gz"))
			defer file.Close()
			var logs [][]releasedEntry
			testutil.RequireNoError(t, json.NewDecoder(testutil.MustSucceed(gzip.NewReader(file))).Decode(&logs))
			for logIndex, entries := range logs {
				if !testing.Short() || logIndex%16 == 0 {
					checkReplay(t, logIndex, entries)
				}
			}
		})
	}
}

func checkReplay(t *testing.T, logIndex int, entries []releasedEntry) {
	s := state.New()
	for index, entry := range entries {
		_, _, err := s.Apply(testutil.MustSucceed(state.DecodeCommand(entry.Command)))
		if digest := s.Snapshot().Digest(); (err != nil) != entry.IsRefused || digest != entry.Digest {
			command := testutil.MustSucceed(json.Marshal(testutil.MustSucceed(state.DecodeCommand(entry.Command))))
			t.Errorf("log_index=%d entry_index=%d: error=%v digest=%x, expected is_refused=%v digest=%x; command=%.1000s",
				logIndex, index, err, digest, entry.IsRefused, entry.Digest, command)
			return
		}
	}
}
