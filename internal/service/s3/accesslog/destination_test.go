package accesslog

import (
	"testing"
	"time"
)

func TestOnlyDeliveredKeysAreLogKeys(t *testing.T) {
	for _, prefix := range []string{"", "log/"} {
		for _, dateSource := range []string{"", EventTime, DeliveryTime} {
			d := Destination{Target: Target{Prefix: prefix, DateSource: dateSource}, Region: "us-east-1", Tenant: 7, SourceName: "footage"}
			delivered := d.makeKey(time.Now())
			for key, expected := range map[string]bool{
				delivered: true, prefix + "reel": false, prefix + "2026-01-02-03-04-05-reel": false, delivered + ".mp4": false, delivered + "\n": false,
				delivered + "A": false, delivered[:len(delivered)-1]: false, delivered[:len(delivered)-1] + "a": false,
				// The prefix cannot count, because a site does not know the targets of the other.
				"copy/" + delivered: true,
			} {
				if IsLogKey(key) != expected {
					t.Errorf("prefix=%q key=%q, expected is_log_key=%v", prefix, key, expected)
				}
			}
		}
	}
}
