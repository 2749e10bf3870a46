package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

const (
	// format1LogName is a bbolt database without checksums.
	format1LogName = "raft.db"
	// format1GroupID is shared by all groups that began without an identity.
	format1GroupID     = 1
	format1LockTimeout = 2 * time.Second
)

// copyFormat1Log replaces the contents of log with the entries, votes and counters of the database at path.
func copyFormat1Log(path string, log *logFile, controllerCount int) error {
	database, err := raftboltdb.New(raftboltdb.Options{Path: path, BoltOptions: &bbolt.Options{Timeout: format1LockTimeout, ReadOnly: true}})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return fmt.Errorf("path=%q is in use by another process", path)
	}
	if err != nil {
		return err
	}
	defer database.Close()
	keys, values := []string{"CurrentTerm", "LastVoteTerm", "LastVoteCand", dataLossKey}, map[string][]byte{}
	for index := range controllerCount {
		keys = append(keys, makeAppliedIndexKey(uint32(index+1)))
	}
	for _, key := range keys {
		value, err := database.Get([]byte(key))
		if err == nil {
			values[key] = value
		} else if !errors.Is(err, raftboltdb.ErrKeyNotFound) {
			return err
		}
	}
	firstIndex, firstErr := database.FirstIndex()
	lastIndex, lastErr := database.LastIndex()
	if err := errors.Join(firstErr, lastErr); err != nil {
		return err
	}
	// A controller without a term has never been part of a group.
	if term := values["CurrentTerm"]; term != nil && !bytes.Equal(term, encodeCounter(0)) {
		values[groupKey] = encodeCounter(format1GroupID)
	}
	return log.replaceContents(values, readEntries(database, func(yield func(uint64) bool) {
		index := firstIndex
		for index <= lastIndex && yield(index) {
			index++
		}
	}))
}
