package s3

import (
	"bytes"
	"cmp"

	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
)

// findAlgorithmByHeader returns checksum.None if name is not the header of a checksum.
func findAlgorithmByHeader(name string) checksum.Algorithm {
	for _, algorithm := range checksum.Algorithms {
		if name == algorithm.HeaderName() {
			return algorithm
		}
	}
	return checksum.None
}

func parseChecksum(algorithm checksum.Algorithm, text string) (checksum.Value, error) {
	value, err := checksum.Parse(algorithm, text)
	if err != nil {
		return value, newError(object.CodeBadDigest, "%s is invalid: %v", algorithm.HeaderName(), err)
	}
	return value, nil
}

// parseChecksumAlgorithm returns the algorithm that the request names, or checksum.None.
func (r *request) parseChecksumAlgorithm() (checksum.Algorithm, error) {
	name := cmp.Or(r.header("x-amz-checksum-algorithm"), r.header("x-amz-sdk-checksum-algorithm"))
	if name == "" {
		return checksum.None, nil
	}
	algorithm, found := checksum.ParseAlgorithm(name)
	if !found {
		return algorithm, newError(codeNotImplemented, "The checksum algorithm %.32q is not implemented.", name)
	}
	return algorithm, nil
}

func (r *request) parseChecksumType() (checksum.Type, error) {
	name := r.header("x-amz-checksum-type")
	checksumType, found := checksum.ParseType(name)
	if !found {
		return checksumType, newArgumentError("x-amz-checksum-type", name, "COMPOSITE or FULL_OBJECT")
	}
	return checksumType, nil
}

// parseChecksumHeaders returns the checksum in the headers. Its Digest is nil if they only name an algorithm.
func (r *request) parseChecksumHeaders() (result checksum.Value, err error) {
	if result.Algorithm, err = r.parseChecksumAlgorithm(); err != nil {
		return result, err
	}
	for _, header := range r.Headers {
		algorithm := findAlgorithmByHeader(header.Name)
		if algorithm == checksum.None {
			continue
		}
		if cmp.Or(result.Algorithm, algorithm) != algorithm {
			return result, newError(object.CodeInvalidRequest, "The request names both the %v and the %v checksum.", result.Algorithm, algorithm)
		}
		if result, err = parseChecksum(algorithm, header.Value); err != nil {
			return result, err
		}
		// The JavaScript SDK presigns uploads with the checksum of an empty body, whatever is sent later. It then also names the
		// algorithm, which it does not for a checksum of its caller.
		if r.Query.Has(header.Name) && r.Query.Has("x-amz-sdk-checksum-algorithm") && bytes.Equal(result.Digest, algorithm.NewHash().Sum(nil)) {
			result.Digest = nil
		}
	}
	return result, nil
}

func (r *response) setChecksumHeader(value checksum.Value) {
	if value.Algorithm != checksum.None {
		r.setHeader(value.Algorithm.HeaderName(), value.String())
	}
}

func addChecksum(w *s3xml.Writer, value checksum.Value) {
	if value.Algorithm != checksum.None {
		w.AddText("Checksum"+value.Algorithm.String(), value.String())
	}
}
