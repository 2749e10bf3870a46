package catalog

import "slices"

// SelectLatestMasterKeys returns the highest of ids for each recovery key, in ascending order. It omits 0.
func SelectLatestMasterKeys[ID ~uint64](ids ...ID) (latest []ID) {
	for _, id := range slices.Sorted(slices.Values(ids)) {
		latest = slices.DeleteFunc(latest, func(earlier ID) bool { return MasterKeyID(earlier).Fingerprint() == MasterKeyID(id).Fingerprint() })
		if id != 0 {
			latest = append(latest, id)
		}
	}
	return latest
}
