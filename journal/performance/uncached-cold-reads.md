# Disk reads of full nodes

**Problem.** On 14 machines with 28 million copies each and a quarter of the index cached, a uniform GET made 5.14 disk reads of 9 KiB. Index blocks, filters and readahead were the suspects.

**They were innocent.** A hot GET reads 3 records and a replica, and a cold one 5 records and 8 fragments. At 30% cold that is 6.7 blocks, and three quarters of that 5.0.
A block of 4.4 KiB usually covers two pages.

| Option | Blocks per GET | Result |
|---|---|---|
| One replica reads the record | 4.1, or 2 with plain copies | Not built again: it [gave wrong answers](../protocol/silently-older-records.md) |
| A blob's entry beside its record | 4.5 | Not built. It needs a migration, and helps only bodies that fit into the index |
| [Stored plain copies](../storage/stored-plain-copies.md) on flash too, up to 8 KiB | 4.6 | Chosen. It also saves the second round trip and 3 requests |
| The same up to 64 KiB, as on hard disks | 4.6 | Not chosen: such objects would take 2.5 times their size on the dearer medium. At 4 KiB, index entries already bring the 1.5 to about 2.2, which becomes 3.2 |

## Passes over whole partitions

The profile also showed the passes for surplus copies. A hedged put to a parity position, a refused permit and a retirement in a moving partition each
marked the partition, and the pass then listed all of its blobs, in the last two cases with evidence for each. A mark now keeps up to 1,024 names.

## Measurement

14 local nodes with 4 million seeded objects in 256 partitions, at 2,000 operations per second, with the index evicted from the page cache every second.
One run of each build, with both changes together, on a machine with a load average of 150. Only the first change affects the GETs.

| Load | Disk KB per operation, before; after | Node CPU µs, before; after |
|---|---|---|
| Uniform GET | 55.2; 33.9 | 2,438; 1,761 |
| The mix, three consecutive runs of 25 s | 45.8, 53.0, 47.2; 30.4, 30.5, 30.4 | 2,624, 2,740, 2,305; 2,133, 2,130, 2,125 |

## Seen, and not changed

- The first survey of 70 million objects took 183 s on those machines. Locally it costs 52 µs per object, 40% of them in the daemons, and no function dominates its profile.
- Pebble reads ahead when the seeks of an inventory are less than 256 KiB apart. During the repair, a disk read had 11 KiB instead of 9.

The audit, `verify` and surplus removals copied the descriptions of all tables, about 1,100, for each blob in the index. A series of reads now shares one list. That gain was not measured.
