# Every encryption key derives from one recovery key

A restore of the controllers may take a backup of any age, with no node's catalog. A random key that is stored only in the catalog is then lost, and so are
its objects. Rotation must still mean something: a stolen master key must not decrypt later writes.

| Option | Outcome |
|---|---|
| Random root secrets, sealed under a master key and a recovery key, and copied to every device | The first design; not built. It needs a device format, a wait before a root encrypts, and a union at each start and restore. Each is a way to lose a key. |
| One secret, and HKDF with a generation number | Nothing to lose, but whoever has the secret has every future generation. |
| A reversed hash chain | A master key derives only earlier ones, in 32 bytes. But after a total loss nobody knows the latest generation. A fixed gap fails at the second recovery from one backup, and a chain that is indexed by seconds takes 2^32 hashes. |
| **A binary tree of HMACs, indexed by Unix seconds** | Chosen. A master key has 1,064 bytes, and an uncached derivation takes at most 32 HMACs. The key for the present covers every past rotation, so enabling, rotating and recovering are one operation. |

The costs: a rotation needs the offline key, and an old master key decrypts old objects forever. Deleting a key erases no tenant.

Gateways hold the master key only in memory. A process start waits for the controllers anyway, so that adds no dependency. They also ask other nodes, because a node
that reaches no controller still receives catalog revisions and records that name a new generation. A node answers only if its catalog names its key, so it knows every
revocation that preceded the rotation.

The leader exchanges the key with every controller once a second. That one loop covers joins, replaced hosts, deleted files and controllers that missed a rotation.

Wrong guess: that the key can be recovered after the restore. With a backup from before encryption, nodes would then store plaintext until the operator's next command.
Empty controllers therefore accept the key, and the restore seals the backup before it enters the Raft log.

That was not enough. An operator who restored first still got plaintext writes, under a status that said `Encryption off`. And after a rotation with clocks that were
ahead, a recovery left objects unreadable with no finding, until the operator passed `--min-generation`. A refusal of such restores would need an override for clusters
without encryption. Instead each disk stores the highest key ID, which is no secret, and its start raises the catalog's. That also removed the option.
