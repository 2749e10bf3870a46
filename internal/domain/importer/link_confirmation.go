package importer

import (
	"errors"
	"fmt"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
)

var errUnconfirmed = errors.New("the primary lacks a change that this site had made before it became the replica")

// confirmKeys replaces sendKeys at a replica, whose primary accepts no message. Its queue holds what a paused node has repeated
// after the failback, and what the operator has accepted as a difference. Only the former is found at the primary.
func (s *Sender) confirmKeys(keys []KeyChanges) deliveryOutcome {
	causes := make([]error, len(keys))
	sched.ForEach(s.Runtime, len(keys), maxKeyConcurrency, func(index int) { causes[index] = s.confirmKey(&keys[index]) })
	outcome := deliveryOutcome{isIncomplete: map[string]bool{}, isUndeleted: map[change]bool{}}
	for index, key := range keys {
		if causes[index] == nil {
			continue
		}
		outcome.isIncomplete[key.Name] = true
		outcome.causes = append(outcome.causes, fmt.Sprintf("key=%.200q: %.400s", key.Name, causes[index]))
		for _, deletion := range key.Deleted {
			outcome.isUndeleted[change{key.Name, string(deletion.ID)}] = true
		}
	}
	return outcome
}

// confirmKey returns nil if the other site already has the effect of key.
func (s *Sender) confirmKey(key *KeyChanges) error {
	history, err := listSourceHistory(s.Peer, key.Name)
	if err != nil {
		return err
	}
	isListed := map[object.VersionID]bool{}
	for _, version := range history {
		isListed[version.ID] = true
	}
	if index := slices.IndexFunc(key.Deleted, func(deletion Deletion) bool { return isListed[deletion.ID] }); index >= 0 {
		return fmt.Errorf("%w: the deletion of version_id=%s", errUnconfirmed, key.Deleted[index].ID)
	}
	for _, version := range key.Versions {
		if !isListed[version.ID] {
			return fmt.Errorf("%w: version_id=%s", errUnconfirmed, version.ID)
		}
		if key.isEdited(version) {
			if err := s.confirmAttributes(key.Name, version); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Sender) confirmAttributes(name string, version object.SourceVersion) error {
	source, err := s.ReadMetadata(name, version)
	if err != nil {
		return err
	}
	isEqual, err := s.Objects.HasSourceAttributes(catalog.MakeObjectKey(s.Bucket, name), version.ID, source)
	if err == nil && !isEqual {
		return fmt.Errorf("%w: the tags or the lock of version_id=%s", errUnconfirmed, version.ID)
	}
	return err
}
