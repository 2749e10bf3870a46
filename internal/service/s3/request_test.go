package s3

import (
	"testing"

	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/sigv4"
)

func TestInvalidPathNamesItsBucketForTheLog(t *testing.T) {
	for host, path := range map[string]string{"example.test": "/footage/100%.mov", "footage.example.test": "/100%.mov"} {
		r := request{exchange: new(http1.Exchange)}
		r.RawPath, r.Headers = path, sigv4.Fields{{Name: "host", Value: host}}
		if err := r.parseTarget([]string{"example.test"}); err == nil || r.bucketName != "footage" {
			t.Errorf("host=%s: bucket=%q error=%v, expected footage and an error", host, r.bucketName, err)
		}
	}
}
