import { fetchDocument } from "./api.js";
import { getReferenceTimeMs } from "./cluster.js";
import {
  createBadge,
  createCode,
  createElement,
  createNote,
  createPlaceholder,
  createTable,
  describeError,
  getElement,
  handleClicks,
  handleSubmissions,
  loadContent,
} from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { showPartition } from "./partitions.js";

const REPLICA_COUNT = 3;

/** @type {Record<ObjectLocation["health"], Severity>} */
const SEVERITIES = {
  complete: "ok",
  misplaced: "moving",
  degraded: "degraded",
  unavailable: "critical",
  lost: "critical",
};

/** @type {Record<StoredCopy["state"], [Severity, string]>} */
const COPY_STATES = {
  verified: ["ok", "verified"],
  partial: ["degraded", "partial"],
  corrupt: ["critical", "corrupt"],
  missing: ["critical", "missing"],
  silent: ["degraded", "no answer"],
};

/** @type {(count: number, singular: string, plural: string) => string | false} */
const describeCount = (count, singular, plural) =>
  count > 0 && ` ${formatCount(count)} ${count === 1 ? singular : plural}.`;

/** @param {ObjectLocation} object */
function describeRedundancy(object) {
  // Green would suggest that a GET succeeds.
  const severity = object.health === "complete" && object.get_status !== 200 ? "neutral" : SEVERITIES[object.health];
  const unit = object.expected_copies > REPLICA_COUNT ? "fragments" : "replicas";
  return createBadge(severity, `${object.health}: ${object.verified_copies} of ${object.expected_copies} ${unit}`);
}

/** @param {string} name */
const createPartitionLink = (name) => createElement("button", { class: "link", value: name }, `partition ${name}`);

const createTimeNote = () => createNote(`as of ${formatTime(getReferenceTimeMs())} UTC`);

/** @param {unknown} error */
const describeFailure = (error) => [
  createElement("p", { class: "error" }, createCode(describeError(error))),
  createTimeNote(),
];

/** @param {ObjectLocation} object */
function describeLocation(object) {
  const [code, cause] = object.get_answer.split(": ");
  const answerSeverity = object.get_status === 200 ? "ok" : object.get_status === 404 ? "attention" : "critical";
  const copies = [...object.missing_copies, ...object.copies].sort(
    (a, b) => Number(a.state === "verified") - Number(b.state === "verified"),
  );
  const rows = copies.map((copy) => [
    copy.fragment_index === null ? "replica" : `fragment ${copy.fragment_index}`,
    createBadge(...COPY_STATES[copy.state]),
    copy.node,
    copy.device,
    copy.role,
    `${copy.extents} of ${copy.expected_extents}`,
  ]);
  return [
    createElement(
      "header",
      {},
      createBadge(answerSeverity, `GET ${object.get_status} ${code}`),
      object.extents > 0 && describeRedundancy(object),
      createCode(`${object.bucket}/${object.key}`),
      object.storage_class && createBadge("neutral", object.storage_class),
      createPartitionLink(`${object.policy}/${object.partition}`),
      object.cold_partition !== undefined && createPartitionLink(`cold/${object.cold_partition}`),
      object.moving && createNote("(moving)"),
      createTimeNote(),
    ),
    createNote(
      cause && `${cause[0].toUpperCase()}${cause.slice(1)}. `,
      `Record on ${object.record_nodes.join(", ")}.`,
      describeCount(
        object.noncurrent_versions,
        "noncurrent version or delete marker",
        "noncurrent versions and delete markers",
      ),
      describeCount(object.open_uploads, "open upload", "open uploads"),
      object.silent_nodes.length > 0 && ` No answer from ${object.silent_nodes.join(", ")}.`,
    ),
    object.extents > 0
      ? createTable(["Copy", "State", "Node", "Device", "Role", "Extents"], rows)
      : createPlaceholder("The record references no data."),
  ];
}

export function initializeLocator() {
  handleSubmissions("locate-form", (fields) =>
    loadContent("location", fetchDocument("object", fields).then(describeLocation, describeFailure)),
  );
  handleClicks(getElement("location"), showPartition);
}
