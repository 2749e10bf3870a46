package http1

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestWorkDoesNotAgeRequest(t *testing.T) {
	t.Parallel()
	const workDuration = 4 * time.Second
	for name, c := range map[string]struct {
		pausedDuration, maxDuration time.Duration
		isResponseOptional          bool
		// expected tells whether workDuration counts since the first byte, and since the last.
		expected string
	}{
		"work":              {0, time.Hour, false, "true false"},
		"optional response": {0, time.Hour, true, "true false"},
		"above the limit":   {0, workDuration / 4, false, "true true"},
		"paused process":    {workDuration, time.Hour, false, "true true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, runtime := newPausedServer(time.Hour)
			runtime.stoppedAt = time.Now()
			server.Handle = func(e *Exchange) {
				e.IsResponseOptional = c.isResponseOptional
				finishWork := e.StartWork()
				time.Sleep(workDuration)
				runtime.pausedDuration.Add(int64(c.pausedDuration))
				finishWork(c.maxDuration)
				sinceFirstByte, sinceLastByte := e.MeasureAge()
				sendText(e, 200, fmt.Sprint(sinceFirstByte > workDuration/2, sinceLastByte > workDuration/2))
			}
			client := startServer(t, server)()
			testutil.MustSucceed(io.WriteString(client, putHead+"\r\n"))
			if response := readResponse(t, bufio.NewReader(client)); response != "200 "+c.expected {
				t.Errorf("response=%q, expected %q", response, c.expected)
			}
		})
	}
}
