# An independent test of encryption found two paths to plaintext, and no wrong bytes

| Trigger | Effect | Fix |
|---|---|---|
| Controllers without the master key restore a backup from before encryption, without the nodes' catalogs | Plaintext writes, under `Encryption off` | [The disks record the key ID](../controller/derived-encryption-keys.md) |
| A gateway is paused during `encryption enable` | 8 of 8 PUTs that were sent after the command had returned were stored as plaintext, in each of two runs. The other gateways encrypted. | The first key restricts every tenant, and the gateway refuses a write that began without a key |
| CompleteMultipartUpload or ListParts without the customer key, for an upload with a checksum algorithm | Success, although Amazon's API reference requires the key. ListParts and a repeated completion also accepted a wrong key. | `checkUploadKey` |

On 14 nodes, 74 objects at the boundaries of chunks and extents, with unaligned parts and copies, and 200 versions of one key were read back correctly, the objects also in ranges.
That held with two nodes down, and after two emptied disks, a drain, a trash restore and the loss of two further nodes. No file held plaintext.
One of two runs counted a refused removal after the disks were emptied. Its cause is unknown.

Seen in the code, and not reproduced: the leader supplies no key to gateways while most controllers fail to store a rotation, or if it cannot store the key itself.
Gateways then depend on each other for it. `status` also does not notice that a recovery has omitted a recovery key that only objects use.

## Changed tests

| Test | Verdict |
|---|---|
| `TestBinary/verify` uses an unencrypted cluster | As strict as before. It does not cover encrypted copies. |
| `TestEncryptedSimulation` uses the real keyring, with rotations | Stricter |
| Encrypted simulations replaced `checkStoredContents` with `checkNoPlaintext` | Weaker: it passed without any fragment. The write rule is now checked against the ciphertext. |
| `testUnimplemented` sends `aws:kms`, and no `?encryption` | As strict: the removed cases are implemented, and have their own tests |
| `TestEveryHeaderFormatIsRead` uses the next unknown format | As strict |
