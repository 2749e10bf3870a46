/**
 * Explains each reason of the removal log. A refusal of a whole request has the name of its job as its reason.
 * @type {Partial<Record<string, string>>}
 */
export const REASON_DESCRIPTIONS = {
  "surplus-copy": "An extra copy on a device that is not its primary",
  "garbage-blob": "Bytes that the key no longer uses, as after an overwrite or a delete",
  "failed-write": "Bytes of a write that failed",
  "orphan-blob": "Old bytes that no write has committed",
  "corrupt-copy": "A copy that does not match its checksum",
  "reclaimed-tombstone": "The record of an old delete",
  "surplus-record": "An extra record on a device that is not its primary",
  "expire-version": "A version that a lifecycle rule expires",
  "expire-upload": "An open upload that a lifecycle rule aborts",
  "purge-version": "A version in a bucket under a purge order",
  "purge-upload": "An open upload in a bucket under a purge order",
  "empty-trash": "Versions whose trash retention has passed",
  "clear-part": "The record of a part of a closed upload",
  "release-anchor": "The record of fragments that an object in a hot bucket no longer uses",
  "transition-version": "The replicas of a version that a lifecycle rule moves to a cold class",
  "finished-bucket": "Remaining data of a deleted or purged bucket",

  garbage: "A request to remove bytes that keys no longer use",
  "surplus-replicas": "A request to remove extra replicas",
  "surplus-fragments": "A request to remove extra fragments",
  sweep: "A request to remove unused copies that a full scan has found",
  trash: "A request to free copies in the trash",
  records: "A request to remove extra records and those of old deletes",
  "finished-buckets": "A request to remove the data of deleted or purged buckets",
  parts: "A request to remove the part records of closed uploads",
  cleanup: "A request to remove old part records and trashed versions",
  expiry: "A request to apply lifecycle rules",
  anchors: "A request to release fragments that keys no longer use",
  "anchor-sweep": "A request to release unused fragments that a full scan has found",
  transition: "A request to replace replicas with verified fragments",
  purge: "A request to execute a purge order",
};
