package catalog

import (
	"regexp"
	"strings"

	"ringstore/internal/transport/rpc"
)

var (
	bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]*[a-z0-9]$`)
	ipAddressPattern  = regexp.MustCompile(`^[0-9]+(\.[0-9]+){3}$`)
	reservedPattern   = regexp.MustCompile(`^(xn--|sthree-|amzn-s3-demo-)|(-s3alias|--ol-s3|\.mrap|--x-s3|--table-s3)$`)
)

// ValidateBucketName applies S3's rules for the names of general purpose buckets. The error has
// rpc.CodeInvalid.
func ValidateBucketName(name string) error {
	var violation string
	switch {
	case len(name) < 3 || len(name) > 63:
		violation = "must have 3 to 63 characters"
	case !bucketNamePattern.MatchString(name):
		violation = "must consist of lowercase letters, digits, dots and hyphens, and start and end with a letter or digit"
	case strings.Contains(name, "..") || strings.Contains(name, ".-") || strings.Contains(name, "-."):
		violation = "must not have a dot next to a dot or a hyphen"
	case ipAddressPattern.MatchString(name):
		violation = "must not have the form of an IP address"
	case reservedPattern.MatchString(name):
		violation = "must not have a reserved prefix or suffix"
	default:
		return nil
	}
	return rpc.Errorf(rpc.CodeInvalid, "bucket name %.80q %s", name, violation)
}
