// Package keyring derives, stores and distributes the keys that encrypt objects and S3 secret keys.
//
// A RecoveryKey is the root of a binary tree of HMACs, with one leaf for each 32-bit generation. A MasterKey holds the
// subtrees of all generations up to its own. So it derives every earlier key and no later one, the RecoveryKey derives
// all, and no catalog, backup or device needs to store a key.
package keyring

import (
	"crypto/hmac"
	"crypto/sha256"
	"math/bits"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
)

const treeHeight = 32

// treePrefix derives the leaves of one tree from generation 0 through that of ID. Its fields are the stored format.
type treePrefix struct {
	ID   catalog.MasterKeyID
	Leaf encryption.Key
	// LeftSiblings is indexed by depth. It is zero where the path to Leaf takes the left child.
	LeftSiblings [treeHeight]encryption.Key
}

func deriveKey(parent encryption.Key, label string) encryption.Key {
	mac := hmac.New(sha256.New, parent[:])
	mac.Write([]byte(label))
	return encryption.Key(mac.Sum(nil))
}

func isRightChild(generation uint32, depth int) bool { return generation>>(treeHeight-1-depth)&1 == 1 }

func deriveChild(parent encryption.Key, isRight bool) encryption.Key {
	if isRight {
		return deriveKey(parent, "right")
	}
	return deriveKey(parent, "left")
}

func derivePrefix(root encryption.Key, id catalog.MasterKeyID) treePrefix {
	prefix := treePrefix{ID: id, Leaf: root}
	for depth := range treeHeight {
		isRight := isRightChild(id.Generation(), depth)
		if isRight {
			prefix.LeftSiblings[depth] = deriveChild(prefix.Leaf, false)
		}
		prefix.Leaf = deriveChild(prefix.Leaf, isRight)
	}
	return prefix
}

func (p *treePrefix) coversKey(id catalog.MasterKeyID) bool {
	return id.Fingerprint() == p.ID.Fingerprint() && id.Generation() <= p.ID.Generation()
}

// deriveLeaf requires that generation is at most that of p.
func (p *treePrefix) deriveLeaf(generation uint32) encryption.Key {
	commonDepth := bits.LeadingZeros32(generation ^ p.ID.Generation())
	if commonDepth == treeHeight {
		return p.Leaf
	}
	key := p.LeftSiblings[commonDepth]
	for depth := commonDepth + 1; depth < treeHeight; depth++ {
		key = deriveChild(key, isRightChild(generation, depth))
	}
	return key
}
