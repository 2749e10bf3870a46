// Package importer copies a bucket of another store, with the identities of its versions.
//
// The coordinator of an import's progress record lists the source and sends batches of keys to all nodes. None of that
// is trusted: package object fences and verifies each write, so a batch may run twice, or days late. docs/import.md describes it.
package importer

import (
	"errors"
	"fmt"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
)

var (
	// ErrVanished means that the source has deleted or replaced a version since it listed it.
	ErrVanished = errors.New("the source has deleted or replaced the version")
	// ErrDeleteMarker is the ErrVanished of a version that the source has, and that is a delete marker.
	ErrDeleteMarker = fmt.Errorf("%w, or it is a delete marker", ErrVanished)
	// ErrUnreadable means that no request of an import can read a version, such as one under a customer's key.
	ErrUnreadable = errors.New("the source does not return the version")
	// ErrSourceReplaced means that the address of a catalog.Link serves a bucket other than the linked one.
	ErrSourceReplaced = errors.New("the other site's bucket is not the linked one")
	// ErrSourceRefused means that the source lacks the bucket, or rejects the credentials.
	ErrSourceRefused = errors.New("the source lacks the bucket or denies access to it")
)

// DeletedError is an ErrVanished with the evidence that the other site has removed the version on purpose.
type DeletedError struct {
	// Time and IsExpiry are those of the Deletion.
	Time     int64
	IsExpiry bool
}

func (*DeletedError) Error() string { return "the other site has deleted or expired the version" }

func (*DeletedError) Unwrap() error { return ErrVanished }

// Source is a bucket of another store. It is safe for concurrent use. Each call ends in bounded time.
type Source interface {
	// ListVersions returns the page that follows marker, of the keys with prefix.
	ListVersions(prefix string, marker Marker) (Page, error)
	// ReadMetadata returns the Attributes and the Checksum of a version, or ErrDeleteMarker.
	ReadMetadata(name string, version object.SourceVersion) (*object.SourceContents, error)
	// OpenVersion returns its whole contents. The caller calls release when it has read them.
	OpenVersion(name string, version object.SourceVersion) (contents *object.SourceContents, release func(), err error)
	// ReadClock returns the current time of the store.
	ReadClock() (object.ClockReading, error)
}

// SourceOpener returns the Source of an open import.
type SourceOpener func(imported *catalog.Import) (Source, error)

// Marker is a position in a listing. With only a Name, it follows all versions of that key.
type Marker struct{ Name, Token string }

// Entry is an element of a listing.
type Entry struct {
	Name    string
	Version object.SourceVersion
}

// Page holds versions in order of name, and then newest first.
type Page struct {
	Entries []Entry
	// Next is zero after the last page.
	Next Marker
}
