package table

import (
	"strings"
	"unicode/utf8"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// EndOfNames is above every name, because valid UTF-8 has no such byte. For the same reason the
// names with a prefix are those in [prefix, prefix+EndOfNames).
const EndOfNames = "\xff"

// GetScanEnd returns the upper bound of a scan of prefix. No reply resumes above EndOfNames, and a prefix that is not
// UTF-8 can start with it.
func GetScanEnd(prefix string) string { return min(prefix+EndOfNames, EndOfNames) }

func ValidateName(name string) error {
	if name == "" || len(name) > catalog.MaxNameLength || !utf8.ValidString(name) {
		return rpc.Errorf(rpc.CodeInvalid, "name=%.64q is not 1 to %d bytes of UTF-8", name, catalog.MaxNameLength)
	}
	return nil
}

// GetSuccessor returns the lowest name above name.
func GetSuccessor(name string) string { return name + "\x00" }

// FindCommonPrefix returns the common prefix into which name, which starts with prefix, rolls up.
func FindCommonPrefix(name, prefix, delimiter string) (string, bool) {
	if delimiter == "" {
		return "", false
	}
	index := strings.Index(name[len(prefix):], delimiter)
	if index < 0 {
		return "", false
	}
	return name[:len(prefix)+index+len(delimiter)], true
}

// FindStart returns the lowest name that a listing after marker examines. A common prefix that is
// not above marker is omitted with all of its names. includesMarker keeps the name marker itself.
func FindStart(prefix, delimiter, marker string, includesMarker bool) string {
	if strings.HasPrefix(marker, prefix) {
		if commonPrefix, found := FindCommonPrefix(marker, prefix, delimiter); found {
			return commonPrefix + EndOfNames
		}
	}
	if !includesMarker {
		marker = GetSuccessor(marker)
	}
	return max(prefix, marker)
}
