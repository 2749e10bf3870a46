//go:build clients

package clients_test

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

// A gateway withholds its responses to ffmpeg, so a proxy sees no activity while a backlog in its send buffer is stored.
func TestTCPPortsOutlastTheBacklogOfAStoppingGateway(t *testing.T) {
	const backlogTimeout = 10 * time.Minute
	_, ffmpegSection, _ := strings.Cut(readExample("haproxy.cfg"), "listen ffmpeg")
	for directive, example := range map[string]string{
		"timeout client": ffmpegSection, "timeout server": ffmpegSection, "proxy_timeout": readExample("nginx.conf"),
	} {
		match := regexp.MustCompile(directive + ` (\w+)`).FindStringSubmatch(example)
		if match == nil {
			t.Errorf("directive=%q is missing", directive)
		} else if timeout, err := time.ParseDuration(match[1]); err != nil || timeout <= backlogTimeout {
			t.Errorf("directive=%q has timeout=%v error=%v, expected over %v", directive, timeout, err, backlogTimeout)
		}
	}
}
